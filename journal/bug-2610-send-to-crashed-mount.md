# Bug 2610: a send to a Diskbound mount could not be repeated after a crash

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** The rename of the `.partial` file gave `EIO` in each repetition.

**Cause.** The file had the mark of lost writes, which a truncation to the checkpoint keeps.

**Fix.** `PartWriter::Resume` clears the mark after it has verified the kept bytes.

**Test.** `tests/regression/bug_2610_send_to_a_crashed_mount.py`.
