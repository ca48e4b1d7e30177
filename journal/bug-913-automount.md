# Bug 913: `x-systemd.automount` deadlocked the mount

**Found by** an independent model tester of the operator's tools.

**Symptom.** The first access hung for 90 s, and the mount failed.

**Cause.** autofs blocks the walks of all processes outside the automounter's process group until the mount command returns.
The helper had left that group, and the command waited for the helper's test of the kernel.

**Fix.** The helper starts its session after that test. The watchdog starts one of its own.

**Test.** `tests/regression/bug_913_automount.py`, which checks the groups without autofs. **Cost.** None.
