# 123: a paused node overwrote the volume that `mkfs --force` had since created

**Found by** an independent model tester (report "operator").

**Symptom.** A node mounted a full volume, was paused and was taken over. `mkfs --force --slots 128` succeeded. When the
node resumed, it damaged a synced file of the new volume.

**Cause.** Recovery freed a slot whose quarantine would have held no block, and `mkfs` takes a free slot for a stopped
node. But a node also rewrites its own records with plain writes when they look damaged, as they do after a new format.

**Fix.** `MakeRecoveredSlot` frees a slot only if its incarnation was fenced or drained.

**Rejected.** A check of the volume's UUID before each such write leaves a window between the check and the write. A new
checksum seed would change the format.

**Test.** `regression.123.mkfs_refuses_paused_node`; `mkfs` exits with 0 on 9daeea5.

**Cost.** Without reservations, a node that fails without a window now leaves a quarantine too.

**A slot that an earlier release has freed.** A recovery now sets `is_quiescent` in the slot that it frees. For a free slot
without it, `mkfs` and `upgrade` look for the intent by which a recovery released the owner's unused blocks, which every release
does only after a fence or drain. Otherwise they name the node and refuse. The tests are in `FreedSlotTest`. An earlier release's
node that unmounted without a window now needs `--hosts-were-reset` too.

**Format 3.** That inference failed once a later owner had overwritten the slot and its pool records, so it is deleted. Without reservations,
`mkfs` and `upgrade` now need `--hosts-were-reset` for every volume of format 1 or 2, even a cleanly unmounted one. The test is
`FreedSlotTest.ToolsTrustNoFreeSlotOfAnEarlierFormatWithoutReservations`.
