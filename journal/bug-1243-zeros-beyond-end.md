# 1243: `sendfile` returns zeros beyond the end after a truncation and an append

- **Found by** an independent model tester, without a fault. Release 0.3.1 has it too.
- **Symptom.** `sendfile` returned 4,096 bytes of a file of 106. In 4 of 111 rounds, the zeros remained after all writers had stopped.
- **Cause,** confirmed by a trace. The append took its offset before the kernel's size was lowered. After its reply, its thread waits for a page read, whose shrink thus
  precedes the thread's raise of the size to the stale end. See bug 1241.
- **Fix.** A page read beyond the end waits until the writer has released the inode lock. If the writer is blocked, a read-ahead fails, so the kernel unlocks its pages and requests them singly.
  A single page in the writer's range is served after a shrink, and the writer removes it before its raise. Later page reads, and a check after the writer's return, repeat the shrink.
- **Failed attempts.** Only repeating the shrink after the writer's return left zeros in 49 of 76 rounds with a file of one page. Checking at page reads changed nothing until it included those under a pin.
- **Test.** `regression.1243.sendfile_beside_append` allows no wrong result. It was taken for fixed, but failed in round 54 of one run on an overloaded machine, so it is an expected failure.
  `zeros_are_rare_and_transient` covers the fixed part: it allows no lasting zeros, and transient ones in about a tenth of the rounds. A reader that finishes before the append may get the truncated size.
- **Cost.** One helper call for the first such read after a write, and up to 200 ms per write if the inode lock stays held.
- **Still open.** A second tester saw transient zeros with two appenders and repeated truncations, also after the fix of bug 1403: in 3 of 4,934 calls of `sendfile` on one file, and in 1 of 10,597 on another.
  `regression.1243.sendfile_beside_several_writers` runs a similar load as an expected failure. It showed zeros in 1 of 5 runs, and within 2 s without the fix above.
- **Possible causes,** by reading: zeros can show until the repeated shrink if the writer stays blocked for over 200 ms, if it waits for two single pages in turn,
  or if a reader is preempted between finding the page and reading the size.
- **Review.** An independent reviewer judged the split of the test a weakening, since the failure in round 54 was neither traced nor fixed.
  Without the fix, the variant `single_page` of `zeros_are_rare_and_transient` failed in only 3 of 8 runs. The other two always failed.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
`sendfile_beside_append` and `sendfile_beside_several_writers` are ordinary cases that allow no wrong result, and the second now also fails if a workload gets an error.
`make test-sendfile` runs them in a guest, where they passed on 6.12.124. They skip on a kernel without the change.
`zeros_are_rare_and_transient` still covers the workaround there.

## After 0.4.0

On a SCSI LUN, [the host check refuses](host-check.md#the-sendfile-defect) a kernel that serves `sendfile` from its page cache.
