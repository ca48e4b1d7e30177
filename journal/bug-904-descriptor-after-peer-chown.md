# Bug 904: fchmod gave EPERM after a peer's chown

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** The new owner's `fchmod`, `fchown` and `futimens` on a descriptor from before a peer's `chown` gave EPERM.

**Cause.** `setattr_prepare` compares the kernel's cached owner, without a request.

**Fix.** A change of a regular file's owner recalls the open key of each peer that has the file open. That peer's helper
then calls `statx`. A recall of the size key would also drop pages.

**Test.** `tests/regression/bug_904_descriptor_after_peer_chown.py`.

**Cost.** Two reads per change of owner, and a wait for each such peer, up to its takeover.

**A wrong first version** answered that `statx` like any other, so it waited for the file's writer, which was inside its
`chown`. Concurrent calls then took 10 to 20 s. It is now answered like a permission check.

**Still open,** with expected failures, for directories and for a descriptor from the write-only `open` that created the
file. Neither has a key that lasts as long as the descriptor.
