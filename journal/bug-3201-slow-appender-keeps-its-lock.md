# Bug 3201: a slow node kept its write lock for a recall that it did not need

**Found by** `AppendFairnessTest.SlowAppenderHasBoundedWaits`, in which a reader waited 2,026 ms at a limit of 2,000. It passed and failed by turns as other fixes shifted the commands.

**Wrong guess.** The fix of bug 2322 lets a read wait for later holders. But `stat` waited as long, and so did runs that never took that branch.

**Cause.** Since bug 2260, a slow node postpones the release for 12 round trips after it has got the lock, to cover a recall of the size key. It waited them out even if the
write needed no recall. With the acquisition and the commit, its turn took 19 or 20 round trips of 100 ms, depending on the phase of a poll.

**Fix.** A write that has needed neither a recall nor a push ends the postponement. The ordinary minimum hold then applies.

| the reader's longest step, over 16 seeds | ms | seeds above the limit |
| --- | --- | --- |
| before | 1,930 to 2,039 | 7 |
| after | 1,622 to 1,735 | 0 |

**Cost.** In the test's own seed, the six appenders made 6,013 appends instead of 6,708. Their longest append stayed at 4,219 ms.

**What remains.** The variant with `O_SYNC` has reads of up to 1,991 ms in those seeds, because its `stat` and its `read` each wait for one turn of the slow node.

**Test.** That test, unchanged.
