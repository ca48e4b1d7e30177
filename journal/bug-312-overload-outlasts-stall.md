# Bugs 312 and 1520: an overload outlasted its trigger

**Found by** an independent model tester (312), and by the benchmark of the main job (1520).

**Symptom.** After an 8 s stall, 64 nodes on a 20 GB volume kept writing 540 to 545 MB/s of 590 offered. With 16 threads per node on 48 GB, ingest
fell to 0.2-0.8 GB/s in 8 of 24 runs at the lab's own load.

All figures below are single runs of `lab_load` with 64 nodes, in virtual time, so no property of a test machine takes part. Their options are
`--one-read-walks --uid 0 --scene-mb 65.02 --read-tiles --old-tiles unlink --cold-directories --threads 16 --scene-threads 16 --scratch-rate 50`, and:

| load | options |
| --- | --- |
| crowded | `--volume-gb 48 --warmup 3 --stall 20`, on modest |
| aged | `--profile slow --tile-rate 300 --warmup 3 --stall 8`, on the image of `--volume-gb 400 --fill 95 --aging-mb 3000` |

## Causes

1. **A node's streams shared its bandwidth.** After a stall, all 16 threads of every node write, so 1,024 scenes grow at 3 MB/s each. None is finished, so none
   is deleted. On crowded, the free space fell from 43 GB to 0.2 GB in 25 s, ingest to 62 MB/s, and a write then timed out.
2. **That also raises the cost of each byte.** Each slow stream commits every 2 s, reads two rows of the key table for each commit, and shares its
   groups with other files. Deletions then free fragments instead of groups, which cost more CAWs to free and to allocate. After a stall of only 8 s,
   the CAWs rose from 38% to 84% of the LUN's rate within 20 s.
3. **Bursts of CAWs closed the data windows,** and small windows split writes, which doubled the commands. See [admission control](admission-control.md#overload-of-a-whole-cluster).

## Fix

While a node has a backlog, one stream writes and the others wait in the order of their arrival (`StreamScheduler`). The steps are cumulative. "Windows" is the fix of cause 3.

| step | crowded: MB/s; CAW rate | aged: MB/s; CAW rate |
| --- | --- | --- |
| none | 62; 100% | not run |
| A leader; streams wait after 2 MiB, for up to 5 s | 2,966; 57% | |
| Extents are not split; fewer polls | 3,017; 60% | |
| A write that passes the leader wakes the next only after queuing its data | 3,173; 47% | |
| Waits of up to 20 s; on aged also a fixed share of 55 MB/s | 3,269; 43% | 2,530; 95% |
| A write that waits for a refill counts as a backlog | | 2,836; 88% |
| A stream waits before its first MiB | | 3,161; 75% |
| A waiting stream keeps its lock without aging; waits of up to 10 s | | 3,269; 67% |
| The measured share instead of the fixed one | **3,309; 45%** | **3,296; 66%** |

The link is then 98% to 99% busy. Without a stall, aged uses 61% of the CAW rate for 3,000 MB/s, so the backlog no longer raises the cost per byte.
With the lab's 556 tiles/s, aged drains at 3,049 to 3,180 MB/s, and on `limited`, after a stall of 30 s, at 3,219 to 3,243.
The scaled model of bug 312 (12 GB, 4,400 CAWs/s, 590 MB/s offered) drains at 757 MB/s, where it had fallen to 412. Memory of the whole crowded run fell from 10.6 to 3.1 GB.

## What failed, and wrong guesses

- **The pool's limit was not the cause.** Three times the limit gave 105 instead of 115 MB/s on 16 nodes, and twice the limit with the scheduler 2,915 instead of 2,836.
- Taking only gaps of 700 instead of 400 blocks changed nothing: 3,236 against 3,269.
- Before the scheduler, four changes made slow streams cheaper, and none recovered. In the scaled model, 379 MB/s became 412 if a stream kept its
  lock, and 351 to 388 if it also kept its group, with larger pools.
- The first scheduler let 359 writes a second pass the leader. One that passed woke the next before its own data was queued, so all passed together.
  With the lab's 556 tiles/s on aged, that version still collapsed.
- **A prefix of 2 MiB before the wait looked harmless.** But it is committed after 2 s, shares a group with an unrelated file, and makes every later commit read the key table.
- A limit inside the node had been rejected, because a waiting write holds the kernel's inode lock, which a release of the write lock needs. So the wait ends when a
  release begins, and an old lock of a waiting stream is not released.

## Cost

Nothing waits while the LUN keeps up. During a backlog, a file of a few MiB waits behind the node's earlier streams, for up to 10 s per write, where it used to get
an equal share. A local `unlink` or `rename` of that file waits for the same write.

## The length of a turn

A turn ends after 128 MiB, so that an endless stream cannot starve the others. That brought the collapse back for larger files: with scenes of 300 MB on
64 GB and a stall of 40 s, ingest fell to 36 MB/s. So a turn lasts for 1 GiB unless the node's share of the free space has that much for each waiting stream.
The same run then drains at 3,319 to 3,348 MB/s. Files of several GiB still share the bandwidth, and can together exceed the free space before any is finished.

## Few streams

An independent model tester found that turns made a 12 MB file take 35 s instead of 1.7 s, beside five streams of one node on a LUN with 60 MB/s (bug 1812). The harm of sharing
grows with the streams of the whole cluster, which were five there. So there are no turns while a node's streams times the live nodes are at most 64, and each has 256 MiB of free space.
Among 64 nodes, that changes nothing.

## Tests

`StreamSchedulerTest`, with the mutants of `streams.toml`. `bug_312_cost_of_backlog.py` remains an expected failure. It has no backlog: its one thread interleaves
16 files slowly, and each of them is committed every 2 s, as the manual promises.
