# Bug 226: io_uring did not advance the file position

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** The second of two io_uring writes at the file position replaced the first.

**Cause.** `fuse_direct_IO` advances only a local copy of the position.

**Fix.** Partial. If a transfer repeats its handle's previous offset in the same direction, and the caller's submission
queues have an entry for that file at the file position and none with that offset, it fails with ESPIPE.

**Test.** `tests/regression/bug_226_io_uring_position.py`, with an expected failure for what remains.

**Cost.** An inspection for each read or write at a repeated offset. A program that rewinds with `lseek` and then uses
io_uring at the position gets ESPIPE too.

**Rejected, and left open.** The right result needs a kernel change: the node sees no `lseek`, and for an extending
write the kernel stores the old position after the reply. A plain `read` or `write` at the repeated position is refused too, if an entry
with its file and the previous size remains; those two cases fail on 653f0d1. A transfer in the other direction still uses the old position, because a refusal would fail
programs that rewind and read their output back. So does one whose queue entry was reused or whose ring was closed: nothing then tells it from a call after `lseek`.

An independent model tester showed that an old vectored entry for a reused descriptor number failed plain rewinds, so vectored and split transfers no longer count for
plain calls.

An old entry with the same number and size did so too. The node now inspects each write at offset 0, as it does each read there, and a synchronous one may be repeated
(`rewind_after_entry_of_equal_size`, which fails without that). The median time of a new file's first write rose from 53-104 to 232-324 µs, in three runs on a loaded machine.
The false ESPIPE remains at other offsets (`seek_after_entry_of_equal_size`), where every write would pay that price. Comparing the entry's buffer with the previous data would
turn the refusal into an overwrite whenever a program has reused the buffer.
