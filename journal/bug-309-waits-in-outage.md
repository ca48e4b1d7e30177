# 309: calls ignored `io_timeout` and signals

**Found by** three independent model testers (reports "clients", "review" and "promises").

| call | cause | fix |
| --- | --- | --- |
| a write during a release; `rename` of a mapped file | waits outside `RunCall` had no timer | `RequestDeadline` |
| a lookup of a mapped file | after a new mtime, the kernel waited for the writeback of all pages | the mount clears `FUSE_AUTO_INVAL_DATA` |
| `sendfile`, `splice` | a page read repeated every timeout, to avoid SIGBUS | it fails if its thread is in such a call |
| a blocking lock | it repeated every timeout, and checked signals only between attempts | it ends after `io_timeout`, and a signal cancels an attempt that has sent no commit |

**Undone fix.** 1e8e37d counted a stall of one kind of command as an outage. Writes that wait for a pool full of slow writes then no longer timed out,
which failed `SpacePressureTest`.

**Second fixes.** A stall of one kind of command now counts towards `io_timeout`, and towards nothing else, so the other timeouts
still run. `flock -w` exited late because its `close` waited for the mutex of the cancelled attempt. A `close` that can end no lock
no longer takes it.

**Third fix.** A command that stalled while others of its kind were answered failed its call only after two lease periods. A call without an effect now times out once it
and one of the node's commands have both lasted `io_timeout` (`StallDetector`). Calls share commands, so any command counts: beside a stalled one, `io_timeout` also ends a
wait for a peer. `stall_of_one_sector` was the expected failure. `RefusedFlockConversionHasOneTimeout` had relied on the bug, and now runs with a longer `io_timeout` and the same limit.

**Fourth fix: a writeback with its own commit.** A review suspected that the third fix could fail a mapping's writeback. It cannot: it ends only calls without an effect, with `ETIMEDOUT`,
and `WriteAndReply` repeats a writeback after that error. `stores_survive_stalled_commit.buffered` passes without a change. But a writeback through an `O_SYNC` handle sent a commit,
whose timeout gives `EIO`, and that lost the file's unsynced writes (`stores_survive_stalled_commit.synchronous`). A writeback is idempotent, so it is now repeated after an unknown outcome too.
That alone makes the case pass. Since the fix of [bug 1193](bug-1193-stores-on-full-thin-pool.md), such a writeback is buffered, so the repetition serves only staged writes on a fragmented volume, which no test combines with a stall.
By reading, no other timeout loses data: a commit of buffered writes keeps them (`MayRepeatCommit`), and a withdrawn `write` was never acknowledged.

**Open.** A page fault still waits for the LUN without limit, because a timeout would raise SIGBUS.

**Test.** `tests/regression/bug_309_waits_in_outage.py`. Five cases block on 9daeea5, and two fail without the second fixes.
