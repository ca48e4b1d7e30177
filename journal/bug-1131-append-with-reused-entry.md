# 1131: an io_uring append overwrote a peer's record

- **Found by** an independent model tester: 1 to 8 of about 1,200 confirmed records were lost, in 7 of 7 runs with a busy CPU.
- **Symptom.** A write with `RWF_APPEND` whose queue entry had been reused landed at the file's former end.
- **Cause.** A push raised the kernel's size between the choice of the offset and the request's arrival. Without a matching entry, the node took any offset within that size for an explicit one.
- **Fix.** Such a write fails with `EINTR` if the kernel may have had its offset as the size. So does one whose submitter does not wait, once an inspection has found an append through that handle:
  the kernel does not wait for an append if the push falls between its two reads of the size.
- **Test.** `regression.1131`, which fails without the fix. The tester's program then kept all 3,900 records in one run, with 2,839 repetitions.
- **Cost.** A positional io_uring write with a reused entry can get `EINTR` in the range that a peer has added since the node's previous write. So can any asynchronous write there, on a descriptor that also appends.

## A descriptor's first append

- **Cause.** An AIO append that met that race was not recognized if it was its descriptor's first to be inspected.
- **Fix.** Beside a writable handle, the node raises the size while a request of the helper holds the inode lock, so no append is between its two reads. If a writer has that lock, the node
  raises the size anyway, and refuses an asynchronous write at the earlier size until the lock has been passed (`sizes_before_raises`).
- **Rejected.** With the refusal alone, two positional AIO writers that extend one file got 54 `EINTR` in 3,000 writes. With the lock they get none.
- **Tests.** `WritePositionsTest` constructs the request, since nothing can block a real kernel between those reads. `AppendOffsetsTest.RaiseBesideAWritableHandleHoldsTheInodeLock` catches the mutant `raise_under_inode_lock`.
- **Cost.** One more helper call per raise beside a writable handle without `O_APPEND`. A synced append beside a peer's idle `O_RDWR` descriptor took 4.3, 2.3 and 2.7 ms,
  against 5.1, 2.6 and 2.3 ms on 0.3.2. (Medians of three alternating runs on a busy 32-core machine, with the disk server in memory and no added latency.)
- **Side effect on a test.** With the additional call, the mutant `pinned_truncation` survived. The simulated kernel invalidated a zeroed page at once, so a fault saw it only in one schedule.
  Scripted races now keep that page for 10 ms, which catches the mutant again.
