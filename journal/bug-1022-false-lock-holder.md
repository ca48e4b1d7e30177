# Bug 1022: a reader of a locked file counted as the holder of its lost lock

**Found by** an independent model tester.

**Symptom.** A process opened the locked file in a thread that then exited. Its changes failed with `EIO`, and its stores
to another file were discarded.

**Cause.** A handle recorded only the id of the opening thread, so no handle explained that process's descriptor.

**Fix.** The handles of a locked file record process ids. The fix of bug 1021 also excludes most opens after the loss.

**Test.** `tests/regression/bug_1022_false_lock_holder.py`.

**Cost.** Two reads of `/proc` per handle of a locked file, and one per lock request of a thread other than the main one.

**Left, by reading.** The opening thread may have exited before anyone locked the file.
