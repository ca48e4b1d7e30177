# Bug 2504: calls on a descriptor used the old group and mode

**Found by** an independent model tester. After a peer's `chgrp`, `fchmod` to 2755 stored 755. After a peer had removed a directory's sticky bit, `fsetxattr` gave `EPERM`.

**Cause.** The kernel checks those calls without a request, and only a file's new owner was pushed; see [bug 904](bug-904-descriptor-after-peer-chown.md).

**Fix.** A new group and a directory's sticky bit are pushed too.

**Test.** `bug_2504_*`.

**Cost.** One read per change of a group, and a wait for each peer that has the file open. A change of the owner now takes one read instead of two.
