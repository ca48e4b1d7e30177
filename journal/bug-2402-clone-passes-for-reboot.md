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

## Why the remainder has no fix

Take two executions on a LUN without reservations. In one, a host crashes and boots again. In the other, it is paused between its last check and the submission of a plain write,
and a clone with the same identity boots. The LUN's sectors, the new host's identity and its clock are equal in both, for as long as the pause lasts. So the new node acts alike in both.

| it could | result |
| --- | --- |
| free the window | The paused write lands in the second execution. Nothing can stop it: the host has not sent it, so no reset or drain covers it, and a plain write has no condition. |
| quarantine the window until an operator releases it | Each crash of a host takes a slot and a window for good, so a cluster stops mounting after a few power failures. The manual promises that a restart frees them. |
| wait longer | A pause has no bound. |

Only an identity that differs, or reservations, separate the two. The manual requires the first.
