# Polling instead of sleeping

## Problem

After cpu-per-tile.md, 64 mounts on flash published 13,500 tiles/s in one directory with a fifth of the 32 cores idle.
A profile of 8 nodes on 4 cores put half of all samples in the kernel, and 17 to 19% in wakeups and context switches.
A z/x/y tile took 11 FUSE requests, 71 system calls and 24 context switches; a flat one 10, 128 and 41. In a virtual machine,
waking an idle CPU also needs the host's scheduler.

## Method

Separate runs differ by more than most changes gain. So one long run read its settings from shared memory, and a script
switched them in rotation and counted the tiles of 0.45 s. These windows are **not verified**, and leave out the start of a run.
All have 64 mounts on flash, uid 65534 and depth 6, on a 32-core AMD EPYC virtual machine. Figures are 1,000 tiles/s, as ranges of
two or three windows.

| change, by itself | z/x/y | flat | z/x/y, affinity | flat, affinity |
| --- | --- | --- | --- | --- |
| none | 26.8–27.2 | 12.0–12.8 | 40.2–40.9 | 19.7–20.4 |
| a node polls for 50 µs, with `sched_yield` | 30.5–32.3 | 14.0–14.9 | 41.5–42.8 | 21.1–22.2 |
| **for 500 µs** | 34.3–36.2 | 18.3–19.1 | 40.7–42.9 | 20.8–21.5 |
| the server polls (rig) | 20.8–23.2 | 13.2–13.7 | 39.7–39.9 | 24.9–26.3 |
| **both**, kept only with affinity | 29.1–31.0 | 17.4–20.0 | 44.5–45.2 | 27.1–27.4 |
| the server wakes only for due replies | 24.4–25.4 | 10.9–11.2 | 37.8–38.0 | 16.6–17.5 |
| a node yields before it sends | 27.5–28.7 | 11.8–12.6 | 40.2–41.2 | 19.1–19.2 |
| a node sleeps 50 µs to collect events | 26.1–27.6 | 10.9–11.3 | 37.8–39.9 | 18.4 |
| nodes and clients under `SCHED_BATCH` | 25.4–29.0 | 11.7–12.8 | 38.7 | 19.3–20.0 |
| nodes at nice 5 | 26.9–28.3 | 12.5–13.0 | 42.6–42.7 | 20.2–21.1 |
| nodes with a time slice of 100 µs | 26.9–28.6 | 11.8–12.3 | 40.2–42.5 | 20.0–20.6 |
| 6 server threads instead of 16 | 20.7–22.6 | 12.3 | | |
| the same, and nodes poll | 37.2–37.6 | 18.5–19.2 | | |

Wrong guesses: that polling must hurt with two nodes per core; that larger batches were the remaining gain; and that
huge pages for the executable's text would save TLB misses (three concurrent pairs of small clusters showed no consistent difference).

## When to poll

An idle node must not poll. Nor should one whose yield gives a CPU-bound program a whole time slice, since a wakeup would preempt that.

| policy | result |
| --- | --- |
| poll while the mean of 8 waits is under 500 µs, and suspend after a long one | z/x/y 31.3, against 39.3 without the suspension: a busy machine triggers it |
| the mean of 32 waits | 40.7. But 256 nodes gave 12.4, and 17.3 with a limit of 3 ms and earlier directory keys (single runs) |
| **limit the CPU time of a wait, and average the duration of its last yield** | below |

| final policy, on a host with 6 to 31% steal time | no polling | polling |
| --- | --- | --- |
| z/x/y | 18.6–19.7 | 28.1–31.0 |
| beside 32 CPU-bound processes | 13.9–18.1 | 16.7–21.4 |
| flat | 8.5–9.0 | 16.3–18.1 |
| beside 32 CPU-bound processes | 9.4–10.5 | 12.2–13.3 |

Those had a limit of 500 µs. On modest, in single verified runs of 6 s, one thread per node published 3.6 without polling, 3.3 with
500 µs and 4.0 with **1.5 ms**, which outlasts that LUN's round trip. On flash the two limits were within the noise.

## Cost

A busy node uses up to one whole core, and `cpu_us_per_operation` now includes the polling. `sched_yield` passes the CPU only within
a cgroup or autogroup. The rig's processes share one, but a daemonized node has its own, so on a saturated host it can take that core from
programs. Hosts with fewer than 8 CPUs therefore do not poll; that threshold is reasoned, not measured.
