# Fencing a paused tool

## Problem

Two reproductions each damaged an fsynced file.

- A `grow` stalled in its read of the region table. `mkfs --force` made those sectors file data. The read then
  returned that data, and 45 compare-and-writes (CAWs) expected exactly it.
- A repair was paused with the three CAWs of `/lost+found` in flight. They expected the zeros of a free block. A
  second repair finished, a file stored zeros there, and all three matched, even with reservations.

Our wrong assumption was that a CAW cannot land late. That holds only if the expected image is a record, which never
repeats. Tools also expect zeros and stale data, and `mkfs` uses plain writes.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Confirm the lock between each read and its CAW | Fixes the first reproduction, but not a CAW in flight that expects zeros. `grow` and `upgrade` do it as well. |
| An incarnation and a pool for the repair | Covers new blocks. It misses a zeroed record that is rebuilt in place, whose block a node frees later, and all of `mkfs`. It also needs a free slot and a journal on a damaged volume. |
| Announce each batch of sectors, so that the successor changes them first | Stops CAWs that expect a record, without reservations. It has the same two gaps. |
| The tool's key in the volume record | `mkfs` destroys that record, and `grow` and `evict` take no lock. |
| A table of tools in a sector that belongs to no volume | Chosen. |

A tool is listed from before its first write until its last has ended. A successor whose work it could damage drains
it, preempts its key, or refuses, as `mkfs --force` does for a node. No clock is involved. `MustFence` in
`tools/admin/tool_fence.cc` has the pairs. After listing itself, a tool confirms the volume's UUID, so either it sees
the new volume or `mkfs` sees its entry.

The cost is two CAWs per run, and for `grow` two more per 2,048 regions. Without reservations, a repair or `mkfs`
after an interrupted one needs a host reset and `--hosts-were-reset`. The exception is a process that has ended on the
same host, if the device can drain: the disk server can, and SCSI without reservations cannot. We chose that refusal
over a repair that can destroy a file later.

## Details

- A CAW that was resent can leave its first copy in flight after a successful run. So the repair drains before it
  admits nodes, and any tool that cannot drain stays listed.
- A preempted command can execute during its abort. The successor then fails with `EBUSY`, which the commands retry.
  The test that pauses each tool at each command found this.
- On SCSI a new key replaces the host's old one and admits its commands, so the drain precedes the registration.
- If the table's sector is unusable, `mkfs` and the repair need the flag. The other tools run unlisted.

## Not covered

- A node that is paused while it creates its journal has no slot yet, so `mkfs --force` does not see it. Its one CAW can
  reach file data only if the new volume has a smaller metadata area.
- The tools of earlier releases do not list themselves.
- A tool that is paused before it has read the state on which it acts is like one that is started later.
