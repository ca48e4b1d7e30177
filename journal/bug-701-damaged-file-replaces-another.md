# Bug 701: a file with a damaged inode replaced a readable one

**Found by** an independent model tester, as a lead in the report "operator".

**Symptom.** A new file's inode sector was zeroed after the create. `fsync` and `rename` succeeded, and the published name
gave `EIO` on every peer.

**Cause.** With deferred intents, neither call touches that sector (rule D13).

**Fix.** A rename that changes any record, as the replacement of a file does, validates the new inode beside its intents.
A rename to an unused name still succeeds. That destroys nothing, and equals a failure of the sector just after the rename.

**Test.** `tests/regression/bug_701_damaged_replacement.py`.

**Cost.** One read for each publish that replaces a file, without a further round trip.

The first attempts to show it all gave `EIO` from `rename`, and nearly refuted it. They created the file with mode 0777, and a lookup
reads the inode of an executable.

The rename's lookup later took that read over, until deferred intents began to answer it. `CheckInodeIntact` now does it for a rename that
replaces a file; see [publish-round-trips.md](publish-round-trips.md).
