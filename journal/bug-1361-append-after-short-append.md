# 1361: `RWF_APPEND` left a hole after an append whose second part had failed

- **Found by** a lead from a review of the fix of 1241, and then shown on real mounts.
- **Symptom.** A peer truncated a file to 100 bytes between two requests of an append, which therefore was short. The next append landed at 1 MiB.
- **Cause.** The kernel raises its size only when the call returns, here after the node's shrink. The node forgot the first part's end offset when the second arrived, so it took the next append for a positional write.
- **Fix.** A failed request that may continue the previous one keeps that one's end offset as a possible size (`RecordPossibleGrowth`). A successful one records its own, higher end offset.
- **Test.** `regression.1361` fails without the fix.
- **Cost.** By reading, one more `EINTR` for a hidden caller's write at exactly that offset.
