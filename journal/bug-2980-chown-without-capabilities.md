# Bug 2980: uid 0 without capabilities clears the set-id bits of any file

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** A process with uid 0 and no capability calls `chown(path, -1, -1)` on another user's file with the mode 06755. The mode becomes 0755.
It needs no permission for the file. ext4 gives `EPERM`. For another uid the mode stays, but the call succeeds.

**Promises.** P1 and P2.

**Cause.** `HasThreadCapability` (`frontend/callers/capabilities.cc`) gives uid 0 every capability but `CAP_FSETID`, because the kernel has checked it. This SETATTR has no
field, so the kernel has checked nothing, and `ApplyChanges` (`node/inode/permissions.cc`) asks for `CAP_FOWNER`.

**Fix.** A SETATTR that may be a `chown` uses the thread's own `CAP_FOWNER`, also for uid 0. Without it, `chown(-1, -1)` succeeds without an effect, as for any other uid.

**Cost.** One read of `/proc` per `chown` of a file with a set-id bit.

**Test.** `tests/regression/bug_2980_chown_without_capabilities.py`.
