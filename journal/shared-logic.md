# Logic that nodes and tools share

## Problem

The offline tools had their own copies of the node's device handling, so that `fsck` would not share the node's
defects. The copies had diverged:

- Admission control reported `kUnknown` for a write of which a full thin pool refused some parts. The SCSI device
  reported `kNoSpace`.
- `statfs` read the backup of a damaged slot. `status` omitted that slot's usage, quarantine and node.

## Decision

`fsck` stays independent in how it interprets records: it resolves intents and counts blocks with its own code, and
links nothing of `node/`. Everything else is written once, in the lowest module that can hold it.

| logic | location | what the caller supplies |
| --- | --- | --- |
| resending, and the read-back after a miscompare | `device/retry.h` | A policy. A node resends until its incarnation ends; a tool stops after 10 attempts. |
| command splitting, bisection of a refused read | `device/command_parts.h` | The order. A heartbeat needs one round trip per level; a tool can stop at the first unreadable sector. |
| takeover, preemption, journal closing | `protocol/fencing.h` | Reads and compare-and-writes of the slot and the journal. |
| the free-space sum, the order of a slot and its backup | `format/slot_state.h` | The slots. |
| intent resolution for `grow` | `node/transaction/record_reader.h` | |

## Rejected, without being built

- Tools on `Volume` and `WriteChannel`. `fsck` would link the node, and a tool would wait for an unreachable
  device indefinitely. For the second reason `grow` reads through `RecordReader` but writes through `AdminVolume`.
- Retries in a `BlockDevice` decorator. `WriteChannel` must count each copy and check for revocation before it.
- Sharing only the new values of the slot and the journal. The order of the three steps is the safety rule, and
  it would still have been written twice.

Seeds 0 to 299 give the same simulator digest before and after (1057cb814757f65c).
