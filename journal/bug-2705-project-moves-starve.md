# Bug 2705: moves between projects were not served in turn

**Found by** an independent model tester of 0.4.0.

**Symptom.** Of 32 nodes that renamed directories between two projects, some timed out after 40 s. So did an `mkdir` between those renames, in one of four runs.

**Cause.** Each winner's cut ended the other nodes' attempts, and with them their claims.

**Fix.** That of [bug 2710](bug-2710-concurrent-snapshots.md).

Virtual time, 5 ms per round trip, one run each. Every node repeats `mkdir` and `rename` for 15 s. The time is that of the slowest pair of calls, and includes each node's
first change of the projects, which adds its usage block to the catalog.

| nodes | before: moves, errors, slowest | after |
| --- | --- | --- |
| 32 | 36, 16, 34.0 s | 191, 0, 8.3 s |
| 64 | | 178, 0, 15.5 s |
| 128 | | 207, 0, 23.2 s |
| 256, the most that a volume has | | 439, 0, 30.4 s |

The moves into one directory are serial, because each puts intents on the target's ancestors. The slowest pair at 32 nodes varied from 5.3 to 9.0 s between builds.

**Test.** `CutStarvationTest.NodesMoveDirectoriesBetweenProjectsInTurn`. It replaces the case on 32 real mounts, which took 73 s and passed once with the first version of the fix.
Its limit is the same lease period, for the two calls together.
