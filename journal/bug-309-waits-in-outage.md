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

**Open.** A page fault still waits for the LUN without limit, because a timeout would raise SIGBUS.

**Test.** `tests/regression/bug_309_waits_in_outage.py`. Five cases block on 9daeea5, and two fail without the second fixes.
