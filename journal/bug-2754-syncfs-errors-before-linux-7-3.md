# Bugs 2754 and 2755: `syncfs` before Linux 7.3 missed a loss, gave a false `EIO`, and ignored SIGKILL

- **Found by** an independent model tester, on Debian's 6.1 and 6.12.
- **Symptoms.** On 6.12, only the first process that called `syncfs` learned of lost writes. After a full thin pool, `syncfs` failed although nothing was lost.
  A caller that waited for a stalled LUN stayed in state `D` after SIGKILL.
- **Cause.** These kernels reach the node through [a write to the loop device](bug-116-syncfs-without-effect.md), which names no caller. Its error sets one flag,
  which the next `syncfs` clears, even if the periodic writeback has sent the write. The wait for the write is uninterruptible.
- **Fix.** After an error or a loss, the node searches `/proc` for the threads in `syncfs` on its mount, and applies the rules of SYNCFS to each. Without one, it
  drops an error other than a loss, provided that it could inspect every thread of the host. Linux 6.1 also records the error for each descriptor, so there a loss
  fails one write only. While a sync takes over 0.4 s, the node answers the write as soon as all callers have a fatal signal, and continues the sync.
- **Tests.** `bug_2754_syncfs_errors_before_linux_7_3.py` and `bug_2755_syncfs_ignores_sigkill.py`. All three cases fail on 0.4.0 under Linux 6.12.
- **Cost.** Once a node has lost writes, each sync reads the system call of every thread, and waits up to 10 ms for each running one.
- **Left open,** by reading. Of several concurrent `syncfs` calls on 6.12, only one gets the error of a shared write. A killed caller waits while a live one does.
