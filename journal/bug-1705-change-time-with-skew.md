# Bug 1705: with clock skew, the change time can miss a change

**Found by** an independent model tester, on real mounts. Release 0.3.2 has it too.

**Symptom.** A node whose clock is 5 s ahead has unsynced writes. A peer's `chmod`, or its `unlink` of a second link, leaves the change time equal.
So does the `chmod` of a directory at 100 s of skew.

**Cause.** Both reported times are the maximum of two values: the inode's and that of the buffered writes (`WriteBuffer::ApplyTo`), or the inode's
and the directory state's. The peer advances only the smaller one.

The same holds in the other direction, which the tester had not tried: after a `chmod` by the node that is ahead, a peer's new entry left the time equal.

**Fix.**

- The buffer counts the distinct change times that it has seen in the inode, and adds that count to its own time. Remembering only the last one
  would count a change again whenever an older read of the inode ended late.
- A change of a directory's inode also writes the state if that is over a minute ahead, and sets both times back to the clock.
- A change of entries cannot write the inode, so it steps past both times, however far ahead the inode's is. The state's time can then stay
  ahead, so the age of unobserved times now counts from the earlier of the modification time and the change time.

**Rejected.** Always stepping past the later time. One node with a clock in 2100 would then leave its time in a directory for good.

**Tests.** `ChangeTimeTest.PeersChangeAdvancesTheTimeOfUnsyncedWrites` and `DirectoryChangeAltersATimeThatIsMinutesAhead`, each with a mutant.

**Cost.** No command, except one repeated attempt and one more intent when a state is set back.
