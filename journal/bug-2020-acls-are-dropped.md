# Bug 2020: a copy to the volume dropped ACLs, and widened access

**Found by** a trial of a migration with `rsync -A`, `cp -a`, `tar --acls` and `mv`. The last two exited with 0.

**Cause.** The node refused `system.posix_acl_access`. The tools then set the mode, whose group bits were the ACL's mask.

**Fix.** The volume stores and enforces ACLs; see [permissions.md](permissions.md).

**Test.** `bug_2020_acls_are_dropped.py` and `bug_2020_random_permissions.py`.
