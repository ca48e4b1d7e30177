# 1401: a write after a peer's truncation fails with EINTR forever

- **Found by** an independent model tester, without a fault. Commit ec67ba5f caused it, and release 0.3.1 fails the same case.
- **Symptom.** A caller outside the node's PID namespace wrote 1,000 bytes, and a peer truncated the file. Every repetition of the next `write` failed with EINTR.
- **Cause.** A failed request at the end of the previous one may be the next part of the same call, so `RunWrite` records that the kernel's size may grow to that offset.
  It did so again after each repetition, so the offset remained a possible append offset.
- **Fix.** `RepliedWrite::has_failed_part` limits this to the first failure, since a call sends no part after a failed one.
- **Test.** `regression.1401`.
- **Cost.** None.
