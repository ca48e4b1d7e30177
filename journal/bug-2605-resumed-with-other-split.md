# Bug 2605: a receive that resumed with another split skipped members

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** 24 of 1,500 files kept their previous mode and attributes, with exit code 0.

**Cause.** The checkpoint counted the directories that each part repeats. The final check covered neither modes nor attributes.

**Fix.** `BackupArchives` omits repeated directories. The checkpoint has a version, and one of 0.4.0 restarts the extraction. The
[final check](checked-receive.md) covers all attributes.

**Test.** `tests/regression/bug_2605_receive_resumed_with_other_parts.py`.
