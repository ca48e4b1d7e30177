# Bug 2923: the wait for batch memory is unfair, ignores SIGKILL, and times out in an outage

- **State.** Open.
- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** One user's publishers have over 256 MiB of batches on one node, a limit that the manual does not state.
  - While the LUN stalls, a further batch gives `ETIMEDOUT` after one lease period, although the mount has no `io_timeout`.
  - After SIGKILL, its process stays until that lease period has ended: 17 s in one run.
  - Without any fault, a large batch starves. Beside 18 publishers of 16 MiB on a LUN of 200 MB/s, all 3 batches of 64 MiB timed out,
    and all 165 smaller ones succeeded. That was one run, with a lease period of 4 s.
- **Promises.** A call waits for the LUN without limit, and a fatal signal ends a wait within a second (posix.md, "Timeouts").
- **Cause.** `PublishChannels::StartBatch` has a deadline of its own, and never asks whether the request is abandoned.
  It has no queue: any batch that fits takes the memory that a larger one waits for.
- **Proposed fix.** Admit a user's batches in their order of arrival, and wait with the timer and the abandonment check of `WaitOrCancel`.
- **Test.** `tests/regression/bug_2923_wait_for_batch_memory.py` has the first two symptoms.
