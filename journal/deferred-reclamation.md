# Deferred reclamation of small orphans

## The problem

Peers delete tiles in the order of their creation, so all 64 nodes free into the same few groups at the same time. On
the slow profile, conflicts and claims saturated the CAW rate, and deleted scenes waited behind the retries.

Figures are single runs of `lab_load --read-tiles --old-tiles unlink --scratch-rate 50 --cached-paths`, with
[region maps](region-maps.md). Releases reach their steady rate only after about 40 s; earlier intervals flatter a delay.

| slow, 2 TB | MB/s | tile p99, ms | CAW utilization | rolled-back intents/s |
| --- | --- | --- | --- | --- |
| before | 1,359 | 162 | 98% | 684 |
| this change alone | 2,021 to 2,242 | 126 | 88% | 165 |
| with the stem hash, the commit wait and reads under keys | 2,489 to 2,802 | 123 to 127 | 73% to 77% | 146 |

Offered 4,000 MB/s, that stack carried 2,525, and on 400 GB aged to 94.5% it carried 2,105 of 3,000 (both without
`--cached-paths`). Neither the link nor the CAW rate was saturated, which points to the data windows of admission control.

## The design

- While N nodes report orphans, a node holds those under 4 MiB for a random time of up to N - 3 heartbeat intervals, and
  then releases them in a loop that large orphans do not wait for. Few nodes therefore see space return promptly.
- The delay ends when they exceed half of the node's share of the free space or a quarter of its queue. A node that
  waits for space sets `needs_space_urgently`, which shortens every delay to a fifth of a lease period.
- A release covers 4 to 39 groups: half a group more after a success, and half as many after a conflict.
- Pressure that is not urgent gives 64 nodes 256 heartbeats a second instead of 640.

## What failed

| attempt | result |
| --- | --- |
| larger batches without a delay (a prototype) | 846 MB/s instead of 911: one conflict undoes more intents |
| ending all delays at once, at an eighth of the share or after one node's burst of deletions, and then releasing small orphans with the large ones | At 94.5% on modest the conflicts returned and persisted: 2,683 MB/s, p99 135 ms. The final rules give 2,989 to 2,998 MB/s and at most 29 ms, at 42% CAW utilization. |
| no delay at all for a lone node | A node with a high latency ran 24 publish and unlink pairs in 40 s instead of 25. Collecting a trickle of orphans for two intervals gives 27. |

Time slots by rank would avoid more conflicts, but hosts share no clock. Freeing tiles into the node's own pool would
save the group's CAW, but no group would ever become empty. Neither was built.

## What is left

At 3,000 deleted tiles a second, each costs 1.0 CAW for its tombstone, 0.84 for groups and 0.17 for the queue. The
tombstone is what stops a late transaction on a freed inode. A group holds about 113 tiles, so with 64 random deleters a
node frees fewer than two in each.

## Sustained pairs

`lab_load --threads 16 --ingest-mb 0 --warmup 60`, modest. At 3,200 publish and unlink pairs a second, 43 miscompares on groups caused
724 rollbacks. A large transaction now repeats only the conflicting intent (`WriteCommutative`), and a release fell from about 2.1 to
1.9 CAWs per replaced tile. Ten rereads carried 3,434 unlink pairs for 20 s, and six 3,341.

Releases lag by up to a minute, so short runs mislead in both directions. Over 90 s, **3,000 replace pairs a second are sustained**.
Offered 3,400 unlink pairs, it carried 3,288, 3,091 and 3,027, so the change shows no gain in that rate, and **4,000 are out of reach**.
They allow 5 CAWs per pair. Two leaves, the inode and its tombstone take 4, and groups, commits and directory times 1.6 more.
