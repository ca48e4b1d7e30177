# Read leases

## Problem

A key is void once its holder's journal is closed, and a paused node does not know that. So every reply needed one
command, and a program that reads 4 KiB at a time ran at one read per round trip.

## Options

A prototype timed six GDAL, SQLite and Python tasks on the modest profile, as multiples of a local disk (geometric mean;
27 before, and 1.5 for FUSE itself).

| option | result |
| --- | --- |
| No clock: confirm the journal for each reply | 23. It remains as `read_leases=off`. |
| "Open": confirm everything but reads and lookups | Stale in 5 of 5 trials after a pause that the clock missed. |
| "Causal": also confirm after seeing any new record | 2.6, but an immediate read was still stale in 5 of 5, and beside 240 publishes/s it lost 71% of its hits. |
| 50 ms lease counters in inodes | Dropped: keys are needed anyway. |
| **A heartbeat of the last 4 s, off in virtual machines** | Chosen. No portable way exists to detect a pause by a hypervisor. |

## What makes a heartbeat a proof

The first rule, "any acknowledged heartbeat", is wrong twice, and `spec/read_lease.pml` finds both:

- A heartbeat in the slot's backup succeeds after a takeover in the sector.
- A heartbeat in the sector succeeds after a takeover in the backup, by a peer to which the sector looks damaged.

So an extension takes a heartbeat in the sector and then a read of the backup, which costs one read per node and second.
A node whose heartbeats are over 3 s late, or whose backup is damaged, falls back to one command per reply.

## Who waits

| option | result |
| --- | --- |
| Every recovery waits 5 s | A dead node's locks would last 21 s, beyond the lease period that bounds a call's wait. |
| `evict` and the join wait | Unsafe: any peer finishes a recovery that has stalled for two heartbeats. |
| **A flag in the slot, which every recovery obeys** | Chosen. The failure detector clears it in the sector, never in the backup. So does a join or unmount in the same boot. |

Nodes without leases never set the flag, so nothing waits for them. `fsck --repair` waits too, because a node can resume
after its last check.
