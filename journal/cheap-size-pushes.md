# A size push in two round trips

## Problem

Sizes are exact by default, so a write that extends a file which a peer has open commits and waits for that peer. That took 12 to 13 ms on modest
([costs](costs-of-the-fixes-after-0.4.0.md), bugs 1521 and 1523). The target was four round trips, also with many followers.

A trace of the commands in virtual time showed where the 11.5 went. Only two were the commit.

| step | round trips | change |
| --- | --- | --- |
| The writer reads the key's row, because each commit ends the previous result. | 1 | It assumes holders while its previous push under this lock has found some. |
| It reads the last block, which it has just written. | 1 | An append caches the last extent, and evicts the previous one. |
| It writes the tree nodes. | 1 per level | They went out beside the intents. **That was undone** ([bug 3301](bug-3301-intent-before-tree-node.md)); the figures below still include it. |
| It reads the group record in which it frees the old block. | 1 | It uses the cached record if one of its last three transactions has written it. |
| Prepare and commit. | 2 | |
| The watcher sleeps two round trips between polls. | up to 3 | It sleeps a sixteenth of the time since the last change. |
| It reads the inode and the journal, and then the inode again under the size mutex. | 3 | It follows a pending intent in the journal, and uses that size unless a push or a shrink came in between. |
| It writes its receipt, which the writer polls with a backoff. | 2 to 3 | The writer reads only the watchers' sectors, four times per round trip. |

These overlap in part, so the column adds up to more than the total. The changes were built together: **what each gains by itself is read from the trace**, except in the tuning table.

## Results

Round trips per write in virtual time, with the model of the kernel, and a jitter of 20% per command:

| load | before | after |
| --- | --- | --- |
| lines of 100 bytes, one follower | 11.5 | 4.0 to 4.3 |
| the same with a reader at the end | 12.8 | 4.1 |
| writes of 128 KiB | 12.4 | 4.6 |
| a line every 10 ms | 12.0 | 4.7 |
| a line every 200 ms | 16.3 | 13.5 |
| 31 followers | 13.8 | 5.5 |
| commands of one follower per line: continuous; every 10 ms; every 200 ms | 6.0; 9.4; 42 | 3.6; 11.3; 48 |

`bench/shared_files.py` on modest, in three runs that alternated between 0868e8e6 and this change on an idle 32-core machine. The contents were verified.

| load | before | after |
| --- | --- | --- |
| `log_beside_idle` (lines/s) | 79; 79; 76 | 247; 231; 242 |
| `log_beside_tail` | 76; 74; 75 | 239; 215; 211 |
| `log_beside_idle_nodes`, 15 followers | 64; 61; 60 | 161; 164; 158 |
| `ingest_beside_tail` (MB/s) | 11.4; 10.9; 10.5 | 27.8; 27.0; 26.0 |
| `large_ingest_beside_idle`, writes of 16 MiB (MB/s) | 59; 58; 57 | 105; 116; 117 |
| `synced_log_beside_nothing` (lines/s) | 125; 124; 123 | 191; 193; 193 |

**Cost.** These runs and the two counters together took 138 s of CPU time instead of 71 to 74. That was not profiled. The probable cause is that a follower's
event loop now has events so often that it polls instead of sleeping, for as long as the writer is continuous.

## Tuning

Round trips with one follower, and with 31. The rows are the watcher's delay after its receipt, and the columns the writer's polls per round trip.

| delay | 1 | 3 | 6 |
| --- | --- | --- | --- |
| none | 4.57; 6.11 | 4.34; 5.60 | 4.32; 5.47 |
| **half a round trip** | 4.52; 6.18 | 4.13; 5.56 | 4.07; 5.39 |
| one | 4.56; 6.11 | 4.34; 5.58 | 4.27; 5.45 |

A reader at the end requested the write lock for each read, so the writer handed it over every 100 round trips. Waiting 8 round trips before that request took this load from 4.9 to 4.1.

## What failed

| attempt | result |
| --- | --- |
| Every waiter for an append lock with a pending size delays its request. | A slow appender's longest `O_SYNC` write rose from about 4.9 to 6.4 s, in 14 of 16 runs of `AppendFairnessTest`. Only a watcher's read waits now. |
| The writer assumes holders for 5 s, also under a new lock. | A slow writer queued for the lock twice in one write (`SlowWriterTakesTheLockOncePerWrite`). |
| Any cached group record that this node has written last. | Nodes that take turns free blocks in each other's groups, so it was outdated at each handover. The counter with an open per update fell from 48.6 to 36.9 a second. |

## What stands in the way

**Many followers take 5.5.** A write waits for the follower whose poll has just missed the intent. That one needs a second poll, the journal and its receipt in sequence, and each has jitter.
By estimate, two overlapping polls per follower would gain half a round trip, and double the reads of all followers.

**A sparse writer waits for the followers' sleep,** which is at most a sixteenth of its own gap and 12 round trips. That is the price of not polling an idle file.

| option, not built | why |
| --- | --- |
| The watcher raises its size at the intent, before the commit. | It would save one round trip. But a write that then fails with `ENOSPC` or a crash would have shown in `FIONREAD`. |
| The writer pushes a buffered size, without a commit. | Likewise after a crash. |
| One push per `write`, instead of one per request of 1 MiB. | The node cannot know that another request follows. After a fault in the caller's buffer, the kernel returns a short count without a request, and peers would lack that size. |

**Tests.** `FollowedFileTest`, `KernelSizeWatchTest`, and their mutants in `shared_files.toml`.
