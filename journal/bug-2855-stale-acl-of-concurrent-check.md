# Bug 2855: a permission check used another call's "no ACL"

**Found by** an independent model tester, who kept one process off its CPU between its GETATTR and its GETXATTR. Another process's `stat` gave `EACCES` after
a peer's `setfacl` had returned.

**Cause.** `AclQueries` answered from the first thread's own GETATTR, and the kernel cached that answer for all threads, after the second had cleared the cache.

**Fix.** That shortcut applies only while the latest request for the inode has found the same ACL. A GETATTR that finds another one first makes the kernel drop
its ACLs, by the refresh of [bug 2557](bug-2557-old-mode-beside-writer.md). A plain invalidation would also make the kernel discard that reply's mode.

**Test.** `bug_2855_*`. **Cost.** That of bug 2557.
