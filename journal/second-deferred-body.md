# A rename without a compare-and-write on the inode

**Problem.** Since [bug 235](bug-235-change-time.md), a rename stores an exact change time, by an intent on the inode. That took a publish from 1.5 CAWs to 2.5 at
its peak, and the modest LUN from 13,300 tiles/s to 7,900. [Bug 968](bug-968-directory-time-after-crash.md) added a round trip for the directory's times.

## Options

| option | result |
| --- | --- |
| Postdate the change time at the `fsync`, as 0.2.0 did. | No command, but the time is wrong: bug 235. |
| Store the time in the entry. | `fstat` has no entry, and would have to find it. Not built. |
| Let the create place both intents. | The journal would list three numbers per file instead of two, also for files that are never synced. Not built. |
| **Let the first commit place a second intent**, whose body is sector 2. | Chosen. A prototype reached 13,328 tiles/s. |

The prototype differed in three ways.

- It wrote the body beside the rename's other intents. A miscompare of the target's leaf then wasted the intent, since a body is written only once. The body now
  goes out with the commit checks, one round trip later and at no cost in time. A body on the LUN thus also proves that all other intents were placed.
- After a failed attempt it left the intent to the background removal. A repair without the journal would take the body for a rename that had been reported as
  failed. The rollback now replaces the image; `second_body.pml` finds the error without that.
- A peer's `stat` of a synced draft must now abort an intent, which a full thin pool can refuse. `ReadInode` then checks that no body exists, and answers.

## Results

64 nodes in virtual time, with verified data: `lab_load --one-read-walks --uid 0 --tile-rate 0 --ingest-mb 0 --threads 16 --warmup 2 --duration 2`. "Before" is
the same build without the second intent. Cells are the range over seeds 1 to 3, in tiles/s (CAWs per tile).

| workload | before | after | target |
| --- | --- | --- | --- |
| `NAME.tmp` | 7,768–7,829 (2.55–2.57) | 13,081–13,144 (1.52–1.53) | 1.55 |
| `--temporary-name random` | 5,232–5,274 (3.79–3.82) | 7,493–7,558 (2.64–2.67) | 2.7 |
| `--temporary-name staging` | 3,844–3,847 (5.19–5.20) | 4,586–4,606 (4.33–4.35) | 4.3: missed |
| `--temporary-name none --no-fsync` | 13,912–13,948 (1.43–1.44) | 13,896–13,936 (1.44) | 1.4: missed |
| `NAME.tmp`, `--profile slow` | 3,556–3,562 (2.80–2.81) | 5,200–5,300 (1.88–1.92) | |

The floor is one CAW per changed leaf. A staging directory adds 1.95 for commits, which its renames cannot share because the kernel runs them one at a time, and 0.35 for
directory times. With the final name, 0.22 are commits, 0.11 checkpoints of the allocation log and 0.06 directory times.

**Checkpoints.** Each transaction that found the allocation log full queued for the pool's records, and then wrote them although the first one had emptied the log. It now waits, and
looks again (`ConsumedRunWriter::PrepareCommit`). By itself, with seed 1, that gave 14,618 tiles/s (1.37) for the final name, which meets the target, 13,257 (1.51) for `NAME.tmp`,
7,639 (2.62) for random names and 4,578 (4.36) for staging. Joining adjacent entries of the log would save the remaining 0.04 to 0.06, but a checkpoint in flight would then have to split them, which can overflow the log.

A rename to the stem takes two round trips instead of three, because the read of the times need not follow intents that are on the LUN already (`early_checks.pml`).

## Costs

| case | cost |
| --- | --- |
| A draft with a predicted rename is neither renamed nor unlinked. | One more CAW in the background, beside the one that removes the entry's intent. |
| A peer reads the inode between the `fsync` and the rename. | One CAW on the journal. The abort includes the entry's older intent, so the rename takes the ordinary path. |
| Each first read of an inode | 1,536 bytes instead of 1,024. A bad sector 2 now makes a renamed file unreadable, as a bad sector 1 did. |

Two tests of costs met the first two rows. `ChangeOfModeKeepsTheInodesIntent` now renames its draft, and still allows one CAW on the inode in all.
`RenameSyncsTheWritesOfAPeerThatHasNotLookedTheFileUp` uses a file without a second intent, so that its rename still commits the entry's.

**Not regained.** A create still reads the times after its intent, so the limits of four round trips in `DirectoryTimeTest` and 3.5 in `RoundTripTest` stay.
A time that is read beside the intent can be observed before the intent lands, which was bug 968.
