# Bug 901: the volume reserve drained on a full volume

**Found by** an independent model tester.

**Symptom.** One node truncated small files or replaced extended attributes while a peer retried writes. Truncation
1,828 gave `ENOSPC`, and `flock` then `ENOLCK`.

**Cause.** Each replacement took a block from the reserve and freed one in another group, where the peer took it.
`volume-reserve.md` had accepted that.

**Fix.** While a node has fewer than its 16 reserved blocks, a transaction moves the blocks that it frees into that
node's pool. This covers commits, attribute lists and reclamation. Refusing refills by the slot table's counts was
rejected, because they are a heartbeat old. Changes that need more blocks than they free can still use the reserve up.

**Test.** `NodeReserveTest`. Its first versions passed without the fix, because the node won most freed blocks back; it
is now slower than its peer. The variant with garbage inodes passes without the fix too.

**Cost.** On a full volume, such a transaction writes a pool record instead of a group record.
