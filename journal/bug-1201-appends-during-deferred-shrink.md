# 1201: one truncation of a shared log stalled all appenders

- **Found by** an independent model tester, without a fault.
- **Symptom.** Many nodes appended to a log through `O_RDWR | O_APPEND` descriptors. After one truncation, an append took up to 28 s with 16 nodes. With 32 it took up to 58 s, and some gave `ETIMEDOUT`.
- **Cause.** Each node's deferred shrink queues for the write lock. Every recall and push waited 500 ms for that shrink, although the pushing appender held the lock. So each turn in the queue took up to a second.
- **Fix.** The first push sets one deadline for the deferred shrink, and later pushes share it. The shrink, its pin and the append barrier are unchanged.
- **Result.** In the tester's case, at a load average above 50, no append took 3 s with 16 nodes. With 32, the longest took 3.6 s and none failed.
- **Test.** `regression.1201` holds the shrink's request for the lock. Without the fix, each of 20 appends takes over 500 ms. Simulator seeds 5015744, 5043188 and 5047088 timed out without a fault, and now pass.
- **Cost.** A second truncation does not wait again for a shrink that is already 500 ms late. Until that ends, `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` can show the old size, as they could after the first.
