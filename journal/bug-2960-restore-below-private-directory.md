# Bug 2960: `restore` exposes files to the owner of a private directory above them

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** A user's directory has the mode 0700, and contains one that only root may enter. That one is removed, and the user creates their own under its name.
`restore` from a snapshot copies root's files into it, and the user reads those whose modes allow it.

**Promise.** The fix of bug 2853: `restore` copies nothing into a directory that admits users whom its source does not.

**Cause.** `FindExposure` (`tools/restore/exposure.cc`) returns `kOwnerOnly` for a directory that admits only its owner, and then checks nothing below it. That owner can still gain access there.

**Fix.** Below a directory that admits only its owner, `FindExposure` goes on comparing what that user may do.

**Test.** `tests/regression/bug_2960_restore_below_private_directory.py`.
