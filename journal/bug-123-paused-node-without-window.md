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
