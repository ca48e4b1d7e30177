# 106: a hole punch zeroed a peer's later write

**Found by** an independent model tester (report "history").

**Symptom.** A caller with little CPU time punched a hole in a mapped file. A peer read the hole, filled it and synced, and its bytes returned to zero.

**Cause.** The kernel zeroes the cached range after the reply, in the caller's thread. By then the page held the peer's data, and a store had made it dirty.

**Fix.** `fallocate` counts as a partial write, so the release of the write lock first passes the kernel's inode lock. Page reads wait while the caller is runnable.
A pin, as for a truncation, would not do: the lock can change hands while the pin is prepared, and a punch has no reply that could be brought up to date.

**Left.** A local store into the range, made before `fallocate` has returned, can be zeroed even after a load has seen the hole.
That [needs a kernel change](kernel-limits.md).

**Test.** `KernelShrinkTest.HolePunchByAThreadWithoutCpuTimeKeepsAPeersLaterWrite`.

**Cost.** Peers wait for as long as the caller gets no CPU time.
