# 1012: a failed descriptor's truncation gave `ETIMEDOUT` at once

- **Found by** the kernel simulation, in seeds 2003444 and 2010148 of 653f0d1.
- **Symptom.** Right after a rejoin, `ftruncate` gave a retryable error instead of `EIO`.
- **Cause.** The fix of 213 refuses a truncation while the pages of an earlier failed one are being dropped, also if the takeover has failed all handles.
- **Fix.** The truncation of a retired inode skips that check.
- **Test.** `regression.1012.truncations_during_rejoin`, which fails on 653f0d1.
- **Cost.** None.
