# Bugs 2505 and 2558: fgetxattr returned an old ACL

**Found by** two independent model testers. After a peer had replaced an ACL, a descriptor showed the old one until the next `fstat` or lookup.

**Cause.** With `FUSE_POSIX_ACL`, the kernel caches an ACL until its next permission check, and `fgetxattr` makes none.

**Fix.** A change of an ACL, or of the mode of an inode that has one, is pushed like a new owner. Invalidating the inode at each query was the other proposal. That makes
the kernel discard concurrent replies, on which the file's size depends.

**Test.** `bug_2558_*`.

**Cost.** One read per such change, and a wait for each peer that has the inode open. An open directory needs the key of bug 904.
