# 1134: a crash marked a file that had been written and closed

- **Found by** an independent model tester.
- **Symptom.** A peer has a log open. A node appends, closes and is killed. The contents are complete, but `rename` gives `EIO`.
- **Cause.** `close` released the write lock only together with uncommitted writes. Since the fix of 205, a growing write commits itself if a peer has the size key. `O_SYNC` and `SEEK_HOLE` commit earlier too.
- **Fix.** `close` releases any lock under which the node has accepted a write, unless the file has writable pages.
- **Test.** `regression.1134`, which fails without the fix.
- **Cost.** Such a `close` waits for the compare-and-write that used to run in the background.
