# Bug 1031: aborted writes caused `ENOSPC` on a LUN without reservations

**Found by** an independent model tester.

**Symptom.** After seven bursts of aborted WRITEs, 16 writers failed and lost unsynced writes, with 92% of the volume free.
A clean unmount left a quarantine.

**Cause.** Without reservations `ScsiDevice::Drain` always fails, because it also covers earlier processes. So the blocks of a
write with an unknown outcome were never reused.

**Fix.** `DrainOwnCommands` covers only this process. The pool, refused compare-and-writes, unnamed inodes, rejoins and
unmounts use it. It relies on the array's documented guarantees, as a drain with reservations does.

**Test.** `ScsiAbortedWriteTest`. The tester's script passes 30 bursts, and leaves no quarantine.

**Cost.** A rejoin or unmount can wait for a path with an unanswered write. Not measured.
