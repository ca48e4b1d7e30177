# 1139: an append became an overwrite if its descriptor was replaced

- **Found by** an independent model tester, for `pwritev2`. AIO had the same bug.
- **Symptom.** A write with `RWF_APPEND` waits for a peer's write lock, and another thread calls `dup2` or `close` on its descriptor. The write overwrote the peer's record.
- **Cause.** The descriptor no longer named the file, so the node took the request for an earlier asynchronous one whose submitter does not wait.
- **Fix.** If the thread's running call appends the request's data through any descriptor, its flags count as unknown. The write then fails with `EINTR`, or is appended with `O_APPEND`.
- **Test.** `regression.1139`, whose variants `pwritev2` and `aio` fail without the fix.
- **Cost.** That `EINTR`, after which a repetition uses the new descriptor.
