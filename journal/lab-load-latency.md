# The p99 of the lab's load

## Problem

On slow, 64 mounts carried 556 tiles/s beside 3 GB/s with a p99 of 265 to 305 ms, against a goal of 100. I expected a tail
behind reclamation's bursts. The step latencies of `lab_load` showed instead that the **median** was 112 to 120 ms: 10 round trips
of 8 ms instead of 5.1, and the commit wait. The tail added a node's first tile in a directory. In 20 s through mounts, the p99 is
set by the 9% of tiles that create their directory.

## Each change's gain

`lab_load --profile slow --read-tiles --old-tiles unlink --scratch-rate 50`, single runs of 10 to 15 s after 35 or 40 s,
in virtual time. The rows are cumulative.

| change | p50, ms | p99, ms | heartbeat p99, ms |
| --- | --- | --- | --- |
| none | 112 | 177 | 13.5 |
| no commit wait, as a bound for commit-wait.md | 90 | 142 | 13.8 |
| the directory's times advance beside the commit | 82 | 138 | 14.5 |
| a row of directory keys every 0.5 s instead of 10 s (not kept) | 84 | 135 | 13.7 |
| releases of 6 groups, with their intents 0.5 ms apart | 74 | 115 | 10.8 |
| noise raises the window's threshold only during a backlog; a smaller decrease | 62 | 89 | 8.4 |
| a threshold of a third of the latency instead of half | 58 | 84 | 7.3 |
| a key at the first create, and the rename of one round trip: 2 TB aged to 95%, cold directories, a kill each minute, 100 s | 41 | 65 | 8.0 to 9.8 |

Smaller releases alone (4 groups) gave 122 ms, and spacing alone (16 groups) 118. With the commit wait restored, the empty volume has
80 ms, 23 of them in that wait. Modest, on 400 GB aged to 95% and otherwise like the last row, has 17.6 ms. Only 3% and 8% of
those two volumes are aged files.

The key at a create costs a CAW per new directory, so a node sends at most four a second, after a burst of 32.

## The data windows

| variant, 4,000 MB/s offered on slow | MB/s | tile p99, ms | verdict |
| --- | --- | --- | --- |
| unchanged, beside paced releases | 3,129 | 97 | |
| half the noise factor, a quarter of the latency | 3,099; 2,898 without spacing | 85 | Rejected: under 3 ms of jitter the link is 23% busy. |
| the threshold limited to 3, 4 or 5 ms | | | Rejected: 30 to 40% busy beside bursts of CAWs. |
| no subtraction of half a part from windows over 256 KiB | 3,310 | 136 | |
| and a third of the latency | 3,254 | 110 | |
| and noise only during a backlog, with all other changes | 3,181 | 83 | Chosen, although it misses 3,200. |

The p99 at 3,000 MB/s was worse than under overload, which I did not expect. Few nodes then write at a time, and each start and
stop counted as noise. Heartbeats under overload keep their p99 with 64 nodes on modest: 3.5 and 3.6 ms. With 256 nodes, half
of the latency let the queue feed the threshold: 10 to 38 ms over four seeds, against 9.7 to 10.1 with a third. That decided against
a variant with 3,234 MB/s. A backlog's duration first restarted at each gap, which never credits a serial stream; it now decays.
The final rules give 80 ms, 3,188 MB/s, and 1,492 MB/s written beside 1,846 read by 16 streams at 85 ms.
Scenes of 200 MB take 138 CAWs per GB.

## Through 64 mounts

`LUN_SIZE=64G PREALLOCATE=64G TURNOVERS=0 bench/lab-day` on an idle 32-core AMD EPYC virtual machine, single runs. The volume
starts empty, and the whole run's p99 includes the creation of the directories.

| run | tiles/s | GB/s | p99, ms | by thirtieth of the run |
| --- | --- | --- | --- | --- |
| slow, 120 s, a kill and a pause, no commit wait | 554 | 2.95 | 117 | 342, 114, and then 63 to 107, but once 170 |
| modest, 45 s, no commit wait | 556 | 3.00 | 33 | 86, falling to 20 |

A second series, before that decay, lost 17% of its CPU time to the host. It cannot separate that from the windows' sensitivity to stalls.
No node exceeded 103 MiB, but all were still growing.

| run | tiles/s | GB/s written | p99, ms |
| --- | --- | --- | --- |
| slow, 50 s | 553 | 2.40 | 710 |
| slow, `LOAD=backlog`, 25 s | 550 | 2.70 | 345 |
| slow, `LOAD=read`, 25 s | 554 | 1.18 of 1.5 | 275 |
| modest, `LOAD=read`, 12 s | 555 | 1.49 | 43 |
| modest, `LOAD=late-heartbeats` on 22 GB, 35 s, no eviction | 556 | 2.97 | 68 |

## One stream

`bench stream --size 2G` on modest writes 1.4 to 2.0 GB/s, against a goal of 2.5. The node's thread spends about 550 µs per MiB,
nearly nine tenths in the kernel, which copies from FUSE and to the socket. It reads 0.9 to 1.9 GB/s, and there the window limits:
a minimum of 4 MiB gave 2.2 to 2.5, but would defeat admission control among many nodes. Judging a window above 512 KiB by its
period's lowest round trip gave 1.6 to 2.3 on the noisy host, and raised the p99 of 6,000 tiles/s from 46 to 51 ms. It was not kept.
Readahead that was 4 MiB longer or 2 MiB shorter gained nothing.

## A node's memory is not bounded

With two mounts, one node created 10,000 empty files and the other deleted them, 21 times. One run; resident MiB:

| files so far | 10,000 | 50,000 | 100,000 | 150,000 | 210,000 |
| --- | --- | --- | --- | --- | --- |
| creating node | 43 | 64 | 71 | 84 | 94 |
| deleting node | 47 | 72 | 71 | 72 | 73 |

The fast early growth ends, as expected of the bounded caches. The creating node keeps growing by about 200 bytes per file. Its kernel
never learns of the deletions: the host held 222,000 FUSE inodes at the end. `NodeIdTable` needs an entry for each until FORGET, which
comes only under memory pressure, and it never shrinks. No heap profile was taken, so other tables may contribute.

Extrapolated, a lab node that writes and reads 17 tiles/s grows by 280 MiB a day, and passes 512 MiB on the second day unless its kernel
reclaims inodes. Not built: invalidating the oldest entries once the table exceeds a limit, which needs each file's parent and name.
