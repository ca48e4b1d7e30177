# Bug 3840: `send -i` omitted the mark of writes that a node lost at its unmount

**Found by** an independent model tester, as a remainder of bug 2615.

**Symptom.** A node was stopped with writes that it could not commit. The file was marked, but an incremental backup left its copy without the mark.

**Cause.** `RecoverSlot` skipped `RecordLocksAcrossCut` at every unmount, although a failed commit keeps its write lock.

**Fix.** It skips that only for an incarnation that is known to hold no write lock.

**Test.** `tests/regression/bug_3840_unmount_marks_without_record.py`.

**Cost.** After an unmount that leaves a lock, the next `send -i` can compare all files, as after a crash.
