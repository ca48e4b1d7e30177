# Bug 2616: a default ACL stopped another user's receive

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** An incremental `receive` by the owner gave `EACCES` if the root's default ACL lacked `u::x`.

**Cause.** The staging directory inherited that ACL.

**Fix.** `StagingDirectory::Open` sets its mode and removes its ACLs.

**Test.** `tests/regression/bug_2616_receive_below_default_acl.py`.
