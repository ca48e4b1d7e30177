# Bug 2402: a cloned host passed for its original after a reboot

- **Found by** an independent model tester, from the manual's assumptions.
- **Symptom.** A clone with the original's machine id, DMI UUID, host name and node name took a stalled original over after 3 s, and freed its window.
  Without reservations, both could then write there.
- **Cause.** Another boot id of the same machine counted as an earlier boot, whose writes have ended.
- **Fix.** An earlier boot cannot have sent a heartbeat during this one. If the slot's last heartbeat is later than this host's boot, its owner counts as another
  machine: it gets 16 s, and is fenced or quarantined. A wrong clock can only cause that slower path, or the old behaviour.
- **Rejected:** watching every other boot id for 16 s. It delays each restart after a crash, and still frees the window of a paused original.
- **Test.** `ClonedHostTest.PausedOriginalIsFencedLikeAPeer`, and the mutant `clone_is_remote`.
- **Left open.** An original that has been paused since before the clone's boot leaves the same sectors as a host that has crashed
  (`OpenBugPauseBeforeTheBootOfTheCloneLeavesNoQuarantine`).
