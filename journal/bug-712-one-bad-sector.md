# Bug 712: one bad sector failed calls that do not need it

**Found by** the project's own records, as a suspicion.

**Symptom.** With sector 17 unreadable, `stat` of the root gave `EIO`, and under `default_permissions` so did every path. The
state of any other directory did the same to its subtree. And a damaged orphan in the queue of a node that had left made a
full volume give `ETIMEDOUT` for ever.

**Cause.** A directory's attributes include the times in its state, and the kernel's permission check asks for all
attributes. A writer took every closed orphan of an ownerless queue for a pending free; only the collector knew better.

**Fix.** While the state is damaged, the times are the current time. That hides no change from `rsync` or `make`, and the
damage is logged. The collector publishes the number of damaged orphans in the queue's slot, in a field that was unused there.

**Test.** `tests/regression/bug_712_one_bad_sector.py`.

**Cost.** Such a directory looks changed at every `stat`, and its times step back if the sector works again.

The other parts of the suspicion are calls that need the bad sector, and fail with `EIO` as the manual says: a change of the root
while one of its two copies is damaged ([root-mirror.md](root-mirror.md)), the names in a bucket of a split root, and a recall whose
holder no readable sector names.

## An unused slot

**Symptom.** With the sector of an unused slot and one of its key lists damaged, changes of 1 file in 32 gave `EIO`.

**Cause.** Those sectors look like those of a holder whose backup was refused, and skipping that holder would leave it stale.

**Fix.** A recall skips the slot if its node has never seen an owner there, and the backup, the request list and the first pool record
are as `mkfs` wrote them. A node of release 0.4.0 whose backup is refused names itself in the request list before it holds a key.
A later one [takes another slot](bug-2340-cut-skips-unreadable-slot.md), which ends the limit below (`712.node_leaves_slot_whose_backup_is_refused`).

**Limit.** A holder is mistaken for an unused slot only if its slot, its key list and its backup are all lost, it has no trace in its pool
record, as after joining a full volume, and its request list is untouched. That needs a fourth bad sector, a backup that reverts to zeros (bug 716), or
an earlier release.

**Rejected.** A scan for open journals without a slot would need no new write, but each unmount leaves such a journal.

**Tests.** `712.bad_sectors_of_an_unused_slot_fail_no_file`, and `712.holder_without_backup_is_not_skipped` for the opposite mistake.
`712.holder_with_zeroed_backup_and_unused_pool` covers a backup that reverts to zeros. Format 3 fixes that part of the limit: `mkfs` and `upgrade` write
an initial backup, so zeros no longer mean an unused slot.

**Cost.** Three more reads per recall that meets such a slot.
