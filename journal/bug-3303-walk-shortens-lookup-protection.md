# Bug 3303: a long path walk could shorten the protection of a later lookup

**Found by** a model that reviewed [the shorter path walks](publish-round-trips.md), by reading. It was not reproduced, and never released.

**Cause.** A lookup protects its file from reclamation for two heartbeats after its start. Since 1225776a, a walk records the start of the whole system call, and that
overwrote the later start of another thread's lookup. That thread's `open` could then give `ESTALE` after a peer's unlink.

**Fix.** `OpenFiles::RecordLookup` keeps the later of the two.

**Test.** `OpenFilesTest.LongPathWalkKeepsTheProtectionOfALaterLookup`.
