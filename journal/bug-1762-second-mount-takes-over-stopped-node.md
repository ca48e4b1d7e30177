# Bugs 1762 and 1763: a second mount under a running node's name

**Found by** an independent model tester, in the fix of bug 1541.

**1762.** On the disk server, a second mount of a name on one host takes over a sole node that has been stopped for 16 s. That node loses its unsynced
writes, and its `fsync` gives `EIO`. Release 0.3.2 refused the mount. Synced files are intact, and the window stays in quarantine.

**1763.** A clone's first mount is interrupted after 16 to 31 s, on a host that has the original mounted. Every retry is refused, with the advice to end the
original's node.

**Cause.** `FindPredecessors` cannot tell whether the running process in a slot uses this LUN or the one that it was cloned from. It treats a live slot as a
remote node's, and a slot in recovery as in use.

**Fix.** A slot records the `lun_id` of its process: a hash of the LUN's designators, or of the disk server's serial number and address. A clone's slots
keep the original's value. A running process with this LUN's id holds its name in every state of its slot, as in 0.3.2. One with another id counts as a
remote node, so an error names it only if it heartbeats on this LUN.

The disk server's serial number alone was rejected: a copy of its data directory has the same one. If the id of one LUN differs between two processes,
because the array has added a designator or the second mount uses another address of the server, that mount behaves like one on another host.

**Test.** `tests/regression/bug_1762_second_mount.py` has a case for each bug, and both failed before the fix. The clone in
`ScsiFilesystemTest.HostMountsACloneOfItsMountedVolumeUnderTheSameName` now has its own designator, as a real one does.

**Cost.** 8 bytes of the slot, and no command. A second mount is refused at once again.
