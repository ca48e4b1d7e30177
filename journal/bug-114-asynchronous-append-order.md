# Bug 114: a large asynchronous append stored its parts out of order, or with a gap

- **Found by** an independent model tester (report `promises`).
- **Symptom.** While any process had a lost lock, a successful AIO append of 8 MiB had its parts permuted. On a full volume,
  the short last part was appended after the middle ones had failed.
- **Cause.** The parts were independent calls, and joined their queue only after the inspection for lost locks.
- **Fix.** `SplitWrites` queues a handle's possible appends as they arrive. A part that continues a failed one gets its error.
- **Test.** `tests/regression/bug_114_asynchronous_append_order.py`.
- **Cost.** If a peer appends exactly the size of a failed asynchronous append, the next one fails too.
