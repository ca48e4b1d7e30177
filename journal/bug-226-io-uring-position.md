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

## The first transfer is refused

In 0.4.0 the first transfer succeeded. A later plain `write` then overwrote its data if the ring had been closed, or if it had been a read.

**Fix.** The node inspects a handle's first read and first write, and each transfer at offset 0. It refuses one that io_uring has sent at the file
position, while its queue entry still exists. Linux 7.3 advances the position after a write that extends the file, so that write succeeds there. A plain
first transfer may be repeated at any offset, which ends the false ESPIPE of `seek_after_entry_of_equal_size`. The entry of a registered file does not
count for a first transfer, because it may be a socket's.

**Tests.** `plain_write_after_closed_ring`, `write_after_io_uring_read` and `second_read.plain_after_closed_ring` fail on 0.4.0.

**Cost.** One inspection for a handle's first transfer at another offset than 0. An open, such a read and a close took 468 to 578 µs instead of 369 to 459 µs (medians of 300, three alternating runs, loaded machine). A program that reads a whole file with one io_uring read at the position gets ESPIPE.

**Left open,** as expected failures: io_uring's first use of a position follows a plain transfer in that direction, and then comes a plain transfer in the other
direction, or after the ring's close. Only an inspection of every sequential transfer would find it, which makes a small one about four times as slow.

## Workers of io_uring, and the attempt with POLL

A request from a thread named `iou-wrk-*` comes from io_uring, which the node can see without an inspection.

**Fix.** The node inspects the first transfer that such a worker sends after another thread's. `worker_of_closed_ring_between_plain_writes` fails without it.
It costs one read of `/proc/TID/comm` per thread.

**Tried and undone** (it is in 19d4de8d). FUSE files lack `FMODE_NOWAIT`, so since Linux 6.12 io_uring polls a file before it submits a transfer itself. The node answered POLL, instead of ending
those requests with `ENOSYS`, and inspected the transfer that followed. Both expected failures then passed on Linux 6.12 and 7.3, though not on 6.1. But programs that pass offsets paid for it:

| `fio`, 4 KiB per second, three alternating runs, disk server, heavily loaded machine | random reads | 16 in flight | writes without `O_DIRECT` |
| --- | --- | --- | --- |
| before | 3,700-9,100 | 8,600-17,700 | 450-4,900 |
| an inspection after each poll | 215-920 | 650-820 | 9-107 |
| an inspection only after a plain transfer | 1,100-8,200 | 2,700-7,800 | 98-173 |

So the polls themselves are the cost. Probably io_uring polls and retries a buffered write up to 128 times before it gives it to a worker; that was not traced. The kernel cannot be told to poll only some handles.
Both expected failures therefore remain.

## A write after io_uring's read

**Fix.** A write at the offset of the handle's last uninspected read is inspected. If it uses the file position, and a queue has a read of that descriptor at the position, it gives `ESPIPE`.
The reverse is still allowed, for programs that rewind and read their output back.

**Test.** `write_after_plain_read_and_io_uring_read`, which was an expected failure.

**Cost.** One inspection for each `write` that follows a `read` and a seek back to its start. A handle is exempt once an inspection has found a `pwrite`, so a database pays for one.

**Open** once the queue entry is gone: the requests and all of the caller's state then equal those of a plain transfer and an `lseek`. So io_uring's own transfer must be refused.

## A filter for the inspection, which was undone

Commit 8923b9be has the code. It could deadlock the node ([bug 3960](bug-3960-exec-blocks-the-event-loop.md)), which is worse, and on a worker the filter costs as much as the inspection.
So its two cases are expected failures again.

A plain transfer's thread sleeps in `request_wait_answer`, and io_uring's submitter does not. `/proc/TID/wchan` shows that. It was wrongly believed to take no lock, so the event loop read it.

**Fix.** The node inspects a transfer whose thread is not in that wait, unless the same held for the handle's previous transfer in that direction. So a program that only passes offsets to io_uring or AIO gets one more inspection per handle.
A plain caller that has not fallen asleep yet gets a needless one. The filter starts once the node has seen that name, so a kernel that inlines the function behaves as before.

**Tests.** `closed_ring_between_plain_writes` and `write_after_plain_read_and_closed_ring` were expected failures, and passed in 24 of 24 runs on Linux 7.3. Other kernels were not tested.

| sequential 4 KiB calls, medians in µs, disk server, heavily loaded machine | `read` | `write` |
| --- | --- | --- |
| before, four runs | 52-84 | 20-44 |
| with the filter, alternating with those | 66-105 | 23-58 |
| before, three other runs | 75-99 | 26-41 |
| an inspection of every transfer, alternating with those; rejected | 194-215 | 76-129 |

**Not covered.** A transfer at the position that follows an asynchronous one with an offset is not inspected. Finding it takes a search of the queues for every asynchronous
transfer, which the attempt with POLL has measured as at least ten times slower. Only the kernel can advance the position.
