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

**Second fix.** The third case persisted for a creator that had never read the slot. A node now frees a slot whose backup the device refuses, and joins in
another. It takes a new incarnation for that, because a refused write may have landed and an incarnation must not own two slots. `RecordSlotUsage` is
deleted. The checks above remain for the nodes of release 0.4.0, and for a backup that is damaged later.

**Cost.** A mount uses one more incarnation number for each such slot that precedes a usable one, and fails with `EIO` if all free slots are such.

**Tests.** `UnreadableSlotCutTest` has one for each case. The mutants are `seal_behind_damaged_slot` and `slot_needs_backup`.
