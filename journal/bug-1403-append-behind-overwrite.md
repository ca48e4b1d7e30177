# 1403: an append behind an overwrite leaves a hole after a peer's truncation

- **Found by** an independent model tester, without a fault. Release 0.3.1 has it too.
- **Symptom.** Beside an overwrite and `sendfile`, a write with `RWF_APPEND` landed at the size from before the truncation.
  Rounds with a hole under the tester's load: 54 of 349 in 0.3.1, 3 of 3,129 after the fix of bug 1243, and 0 of 3,062 with this fix.
- **Cause,** by reading. An appender can raise the kernel's size after a shrink (bug 1241). `TakeAppendOffsets` kept that size in `max_late_size` only if it exceeded
  `append_offsets`, which still included it. The overwrite then reset `append_offsets`, so the next append counted as a positional write.
- **Fix.** The size is kept if it exceeds the current bound of the kernel's size, or if a shrink is running.
- **Test.** `regression.1403`. It uses `posix_fadvise`: `sendfile` repeats its page read, which detects the raised size and hides the bug.
- **Cost.** A write beside a shrink can need one more helper call to read the kernel's size.
