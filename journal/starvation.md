# Starvation of slow nodes and of appenders

## Problem

A node with 100 ms of latency completed 62 calls in 40 s alone, and 4 to 8 beside five fast nodes in one
directory. Its CAW arrives at least 200 ms after its read (the record, the writer's journal, the intent),
and peers change a small directory's leaves every few milliseconds. When it did win, they aborted it after
20 ms plus 16 of their own round trips.

The write lock went to whichever waiter read the inode first, and a loser's backoff grew. With 64
appenders some waits reached the lease period and ended in EAGAIN.

## Options

A starving node must signal through a sector that it can win. These were rejected without being built:

| place of the signal | why not |
| --- | --- |
| the contended record, the directory's state or a peer's journal | it loses that CAW too |
| one queue record for the volume | 64 appenders change it twice per handover |
| its own journal | 7 bytes are free, and a single fast peer never reads it |
| its slot | peers read it once a second |
| none: poll faster with age | fair only among equally fast nodes |

The choice is a **claim table** in the unused sectors 136 to 255, one record per slot, which one command
reads. An operation that has contended for 100 ms takes a ticket, as in the bakery algorithm, and peers
yield to earlier tickets. Claims are hints, so neither an old release nor a damaged sector affects safety.
They expire 0.3 to 0.8 s after their record last changed, and a transaction yields for at most 1.5 s.
A node without contention reads the table once per 32 attempts, and at most five times a second.

Three changes go with it:

- The abort timeout includes 6 of the owner's round trips, taken from its slot, up to 0.8 s.
- A slow node announces the directory. Peers then split its leaves to depth 3 and defer their merges.
- That node claims a leaf during the lookup that precedes a change, so its first attempt succeeds.

## What each change gains

Virtual time, seed 1, 40 s, six nodes in a directory that stays small. A step is create, write, fsync,
rename and unlink, with the kernel's lookups. The fast nodes' round trip is 1 ms. Alone, the slow node
completes 27 steps. This is `StarvationTest.SlowNodeKeepsHalfOfItsRateInSmallDirectory` without its line
that sets `max_latency`, and each variant changes a constant or disables a condition.

| variant | slow node | each fast node | longest fast step |
| --- | --- | --- | --- |
| before | 1, and one error | 1,674–1,795 | 0.45 s |
| nobody yields; only the abort timeout and the splits | 1 | 1,692–1,750 | 0.22 s |
| all but the abort timeout | 13 | 2,200–2,427 | 1.59 s |
| all but the splits | 14 | 911–1,096 | 1.27 s |
| all but the claims at lookups | 18 | 2,589–2,633 | 0.88 s |
| **all** | 21 | 2,391–2,570 | 0.93 s |
| all, with splits to depth 4 | 20 | 2,557–2,657 | 0.77 s |

Depth 4 takes 585 blocks instead of 73 and gains the slow node nothing. The fast nodes gain from the
splits too. I expected a growing directory to starve the node as well. It does not, since its leaves
multiply: 26 steps before and 27 after, of 40 alone.

| longest step, in virtual time | before | after |
| --- | --- | --- |
| slow node in a race for one name | until its peers stopped | 2.5 s |
| fast nodes in that race | 6.9 s | 1.0 s |
| slow node creating and moving a directory | until its peers stopped | 3.5 s |
| slow appender beside five fast ones | until its peers stopped | 2.6–4.8 s |
| 64 appenders, in a run of 6 s | 3.0–6.5 s | 0.9–1.6 s |
| peers of a slow node that dies with an intent and a claim | | 1.2 s |

## Through real mounts

`cluster up --profile flash` on a 32-core virtual machine whose load average was 30 to 60 from other work.
The old and the new binary ran at the same time, once each. The slow node has `fault --latency 100ms`, and
one Python process per node repeats the same step for 40 s.

| directory | before: alone, shared | after: alone, shared | each fast node: before, after |
| --- | --- | --- | --- |
| small | 21, 1 and one error | 23, 18 | 727–764, 982–1,021 |
| growing | 30, 22 | 30, 23 | 1,335–1,372, 1,249–1,328 |

64 nodes append 100 bytes for 25 s, and a 65th repeats `stat` and `read`. The file's size matched the
count in every run, and the reader's longest step was at most 0.26 s with either binary.

| mode | before: appends, errors, longest wait | after |
| --- | --- | --- |
| kept open | 115,017; 1; 20.1 s | 65,862; 0; 3.4 s |
| kept open, O_SYNC | 884; 0; 17.8 s | 768; 0; 4.6 s |
| reopened | 1,164; 0; 13.6 s | 1,155; 0; 2.3 s |
| reopened, O_SYNC | 1,848; 0; 13.2 s | 1,206; 0; 2.5 s |

A second run, with the deferred merges described below, gave the slow node 15 of 23 steps in the small
directory, beside about 2,550 per fast node. The appenders had no error, and waited at most 4.2 s (kept
open) and 1.4 s (reopened, O_SYNC).

The main job takes as many CAWs and up to 2% more reads.
These are the ranges of three alternating runs with 64 mounts; the rates of
one binary varied by up to 3.6 times with the machine's load.

| per operation | before: reads; CAWs | after |
| --- | --- | --- |
| `publish --threads 16 --count 20000` | 23.5–23.7; 5.66–5.73 | 23.8–24.1; 5.61–5.72 |
| `publish --layout flat --count 15000` | 17.3–17.8; 6.42–6.46 | 17.3; 6.40–6.42 |
| `hot-directory --count 20000`, create | 5.73–5.82; 2.18–2.19 | 5.76–5.81; 2.18–2.19 |
| its unlink | 5.82–5.86; 3.50–3.52 | 5.87–5.88; 3.52–3.54 |

## Costs

- Fairness on one record runs at the slow node's pace: the five fast nodes of the name race complete 732
  steps instead of 5,517.
- Appenders lose up to 43% of their total rate. I did not measure where. A handover now waits for one
  particular node, after a withdrawal and a read of the table. Not letting the backoff grow in the queue
  gained 3% to 16% in virtual time.
- A directory with a slow writer keeps up to 73 blocks until 100 of its round trips after its last change.
  At first those merges were skipped instead of deferred, and 2 of 5,000 seeds ended with blocks in use.
  The figures above are from that version.
- Slots whose indexes differ by 120 share a record, and overwrite each other's claims.
