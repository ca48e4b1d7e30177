# Bug 703: a paused node's writes could land after its takeover

**Found by** a review of the project's own records, as a suspicion.

**With reservations.** A target removes a key before it has ended the key's commands. A recoverer that found the key
missing closed the journal at once, which voids the victim's locks, while an accepted write could still land in quarantine.
On the mock target, a lost answer to PREEMPT AND ABORT freed the locks without any proof.

Such a recoverer now waits a command timeout for the preempting node, and then sends LOGICAL UNIT RESET. No other command
ends the commands of a host whose key is gone. A change of the slot selects one sender. A host needs no reset for a key that
it has replaced itself. The tests are `ScsiFilesystemTest.LocksOutlastAnInterruptedPreemptionUntilOneLunReset` and
`UnmountWithoutADrainResetsNoLun`. `test_reset_waits_for_a_preempted_write_inside_the_target` shows that LIO's reset waits for
the write.

**Cost.** After an interrupted preemption the victim's locks last 15 s longer, and the reset aborts every host's commands
in flight, which can delay their calls by a command timeout. After three failed resets, recovery proceeds as before.

**Without reservations, no fix can stop the write itself.** A node can be paused between its last check and a command, so
only the LUN could refuse it, and WRITE has no condition. Writing all data by compare-and-write would take 6 million
commands a second for 3 GB/s, and a recovery would have to change every sector that the victim might have read.
`703.no_write_lands_after_takeover` is an expected failure.

**A directory's time.** Of the late commands, only the update of a directory's time had an
effect that a user can see. `tests/regression/bug_703_late_directory_time.py` shows it, and
[the fix of bug 968](bug-968-directory-time-after-crash.md) removes it.

A transaction of its own for that update, which a closed journal stops, passed the test. It was undone because it caused
the worse bug 968. It also slowed 64 mounts with `default_permissions` on the modest profile to 889 and 1,103 creates a second
in one directory, from 1,564 and 1,910 (two runs each of a prototype, on a busy machine). Having `stat` rewrite the record
after a takeover was rejected, because a node learns of one up to a heartbeat late.
