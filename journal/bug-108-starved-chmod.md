# 108: `fchmod` discarded stores

**Found by** an independent model tester (report "history").

**Symptom.** Beside an `fchmod` loop with little CPU time, a store to a page that a peer had appended was gone after a successful `msync`.

**Cause.** The kernel adopts the size in a SETATTR reply when the caller runs. The node assumed that it had after 200 ms, and raised the size. The caller then
restored the old one, which removed the dirty page. Replies to LINK, CREATE and WRITE, and the pin of a truncation, had the same timer.

**Fix.** No wall-clock time counts while the thread is runnable. A reply is applied once its thread is not runnable, has released the inode lock, or has used 50 ms of
CPU time. A caller that the node cannot see always gets a pin.

The inode lock alone cannot decide: CREATE does not hold it, and its next holder can send a GETATTR that waits for the decision. For the same reason a pin keeps a timer
for a caller that is blocked although no request of the file is running. It can be wrong only if a third thread without CPU time holds a page lock meanwhile.

**Tests.** `KernelShrinkTest.ModeChangeByAThreadWithoutCpuTime...` and `FirstPageReadSurvivesATruncationByAThreadWithoutCpuTime`.

**Cost.** Peers wait for as long as the caller gets no CPU time.

**Wrong guess.** The first version kept the reply of a write's first part pending during its second part, which deadlocked 5 of 150 kernel simulations.
