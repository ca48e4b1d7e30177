# Bug 2340: a cut skipped a node whose slot was unreadable

**Found by** a review for read errors that count as answers, after [bug 2321](bug-2321-unreadable-removed-tree.md). No seed had shown it.

**Symptom.** A snapshot was reported as complete, and then showed a later write of one node, which could also free its blocks.

**Cause.** A cut seals the journals that the slot table names. For a damaged slot, `Session::ReadMembers` checked by a second read that the backup was readable,
but used the table's value. That value lacked the owner in three cases:

- the backup was unreadable in the first read only;
- the device had refused the owner's backup, which was still as `mkfs` wrote it;
- likewise, but the backup still named the previous owner.

**Fix.** A damaged slot without a backup cancels the cut unless `IsSlotUnused` holds, as in the search for a key's holders. If the creator has seen a later owner
than the backup names, it seals that one's journal.

**Remaining.** The third case persists if the slot becomes unreadable within a heartbeat interval of the join whose backup was refused.

**Tests.** `UnreadableSlotCutTest` has one for each case. The mutant is `seal_behind_damaged_slot`.
