# Bug 1081: a takeover directly after `ftruncate` and `close` failed the file's descriptors

**Found by** the case `112.holder_that_closed_a_duplicate`, which failed in 6 of 48 runs on a loaded machine.

**Symptom.** A program sized a file, mapped it and closed its descriptor. Its node was paused a few milliseconds later. After
the takeover, the node logged lost writes, and the first store gave SIGBUS, although no page had been read.

**Cause.** The reply to a truncation pins the file's contents until its thread has released the inode lock. Beside an `O_RDWR`
handle, the pin counts as writable pages. Only a poll noticed its end.

**Fix.** A `close` by the truncating thread ends the pin, as `fsync` and `write` already did.

**Test.** `tests/regression/bug_1081_takeover_after_truncation.py`.

**Not covered.** Without such a call, the pin still lasts until the next poll, normally for 2 ms.
