# Bugs 2559 and 2856: CAP_FOWNER needed a mapped group

**Found by** two independent model testers. The root of a user namespace got `EPERM` from `chmod` and `utimensat` on a file whose owner, but not group, was mapped.

**Cause.** Every capability needed both ids. Linux's `inode_owner_or_capable` needs only the owner.

**Fix.** `IsOwnerOrCapable` passes no group. The sticky bit has its own function, which passes both.

**Test.** `bug_2559_*`. **Cost.** None.
