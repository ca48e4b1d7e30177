# Bug 2101: three tests in virtual time depended on their seed

**Found by** merging: unrelated changes of timing made them fail. `TurnsAreLongWhileSpaceIsShort` did too, but it showed [bug 1904](bug-1904-window-on-slow-lun.md).

| test | what was wrong | replacement | its mutant fails with |
| --- | --- | --- | --- |
| `LongStreamYieldsAfterItsTurn` | The 80 creates took a second, so few streams existed at a time, and these share the bandwidth. All had finished when the long stream was at 48 MiB: no turn ever ended. | The files are created first. The long stream must have written one turn and not two when the others end. | 2 of 2 seeds |
| `SlowAppenderKeepsTheLockFromItsOpenToItsWrite` | Its limit of 20 round trips also covered opens that see no claim and take no lock. Their write queues, for 11 to 51 round trips. | The limit covers every write whose open took the lock, and each append must take the lock exactly once. | 6 of 6 seeds |
| `SlowWriterTakesTheLockOncePerWrite` | It allowed one release per write, which was the fault itself. | It counts the acquisitions in the stored inode. | 5 of 6 seeds at half of its duration |

The last one then showed a fault, with 1 of 6 seeds: a slow node kept its lock for 6 round trips, and the recall of the size key can take 10. It now keeps it for 12.
