# 1131: an io_uring append overwrote a peer's record

- **Found by** an independent model tester: 1 to 8 of about 1,200 confirmed records were lost, in 7 of 7 runs with a busy CPU.
- **Symptom.** A write with `RWF_APPEND` whose queue entry had been reused landed at the file's former end.
- **Cause.** A push raised the kernel's size between the choice of the offset and the request's arrival. Without a matching entry, the node took any offset within that size for an explicit one.
- **Fix.** Such a write fails with `EINTR` if the kernel may have had its offset as the size. So does one whose submitter does not wait, once an inspection has found an append through that handle:
  the kernel does not wait for an append if the push falls between its two reads of the size.
- **Test.** `regression.1131`, which fails without the fix. The tester's program then kept all 3,900 records in one run, with 2,839 repetitions. The second rule has no test, because nothing can block the kernel between those reads.
- **Cost.** A positional io_uring write with a reused entry can get `EINTR` in the range that a peer has added since the node's previous write. So can any asynchronous write there, on a descriptor that also appends.
- **Left,** by reading. An AIO append that meets that race is not recognized if it is its descriptor's first to be inspected. Refusing it would also fail positional AIO writers that extend one file from several nodes.
  `WritePositionsTest.OpenBugFirstAppendWithoutAWaitingSubmitterOverwrites` is an expected failure. It constructs the request, since no mount can force the race.
