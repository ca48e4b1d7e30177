# Bug 216: an old node that resumed after `upgrade` made new nodes serve stale files

**Found by** an independent model tester, in the report "operator".

**Symptom.** The old node's one call failed. A new node with read leases then kept serving replaced and deleted files of
that directory.

**Cause.** `upgrade` only closed the journals. An aborted intent, or an update of a directory's times, still lands, and
format 1 writes zeros where format 2 has the cache mark. So later changes recalled no key.

**Fix.** `upgrade` fences as `mkfs` does: it preempts the key of each node that has not left, or refuses without
`--hosts-were-reset`. It marks the preempted slots as quiescent, or their recovery would find the key gone and
quarantine the window. Making a marked record undecodable for format 1 was rejected, since that changes format 2.

**Test.** `NextUpgradeTest.FencesAPausedNodeOrChangesNothing`. The tests of the frozen, crashed volumes now confirm the reset.

**Cost.** Upgrading a crashed volume without reservations, or one with a quarantine, needs `--hosts-were-reset`. So can
the repetition of an upgrade that was interrupted just after its preemptions.

The previous release frees the slot of a paused node that had no window. So `upgrade` always needs the flag without reservations;
see [bug 123](bug-123-paused-node-without-window.md).
