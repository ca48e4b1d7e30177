# The data path: small files, streams and the lab's load

Figures are from one 32-core virtual machine with the LUN in preallocated memory, through FUSE
mounts unless marked as virtual time. Compilers and other clusters ran beside all of them, and
identical runs differ by up to 50%, so only large or consistent differences mean anything. "Before"
is `62af768`.

## A tile's fsync

It took three round trips: data, intent, journal. The checksum is known before the write, so the data
now goes beside the intent, and the commit waits for both. After an unknown outcome the transaction
is rolled back, the data moves to other blocks, and a second transaction names those.

A transaction must not wait for an allocation while it has intents on the device, because the refill
may need one of its records. `BlockWriter` therefore exposes its first attempt separately, and the
relocation comes after the rollback.

Full chunks used to be written at once, behind the node's scenes, which hit every tile above 128 KiB.
A buffer of up to three chunks now seals nothing.

| `bench publish --layout flat --threads 1 --writers 1 --count 8`, slow profile | median (ms) |
| --- | --- |
| before | 90.5; 88.1; 87.2 |
| after | 86.8; 80.8; 81.5 |

I expected to find 128 KiB zeroed per small file. The chunk was already uninitialized; only a 4 KiB
edge block was zeroed and copied, and that is gone.

## One stream

A timeline of system calls on flash, per MiB:

| write | µs | read | µs |
| --- | --- | --- | --- |
| `read` of `/dev/fuse` | 285 | request to the send of the inode's read | 80 |
| checksum | 70 | the inode's round trip, with two wakeups | 400–500 |
| `sendmsg` | 270 | `writev` to `/dev/fuse` | 170–350 |
| | | the caller's turn, with two wakeups | 110 |

A write is bound by the node's thread. A read is a serial chain: FUSE sends a direct read in requests
of at most 1 MiB, one at a time, and each needs its own round trip (see below). With the LUN's 200 µs
and the fastest copy and wakeups seen, the chain takes about 570 µs, or 1.8 GB/s. On the modest
profile the round trip alone limits one thread to 1 GB/s.

| change | GB/s before | GB/s after |
| --- | --- | --- |
| a large write retains the FUSE buffer instead of copying it (`bench stream --size 2G`) | 1.67; 1.51; 1.66 | 1.89; 1.86; 1.63 |
| readahead of 4 MiB sent beside the inode's read, and a reply from the cache without a copy (`dd bs=1M`, median of three, twice) | 1.10; 1.15 | 1.02; 1.10 |
| then readahead of 1 MiB | 1.02; 1.10 | 1.15; 1.48 |
| then readahead delayed by 0.6 round trips (not kept) | 1.15; 1.48 | 1.10; 1.45 |
| the same with the copy, made during the round trip (not kept) | 1.10; 1.45 | 1.33; 1.41 |

Removing the copy gained nothing by itself, which I did not expect: the copy had probably warmed the CPU
cache for the kernel's page-by-page copy, which took 170 µs in a trace with it and 300 to 380 without.
Reading only one request ahead keeps the data
warm. With both changes the reader's CPU time for 1.2 GB fell from 0.79–0.82 s to 0.45–0.60 s.
Huge pages for the node's heap and real-time scheduling showed no gain above the noise.

The gains above did not survive a later comparison of the whole change on an otherwise idle machine.
Only the reader's CPU time fell, in two runs of three.

| `bench stream --size 2G`, flash | write (GB/s) | cold read (GB/s) | reader's CPU (s) |
| --- | --- | --- | --- |
| before | 1.64; 1.56; 1.63 | 1.08; 1.04; 1.05 | 1.22; 1.24; 1.27 |
| after | 1.55; 1.60; 1.53 | 1.02; 1.01; 0.91 | 1.08; 1.07; 1.29 |

On the modest profile one stream wrote 0.96 GB/s before and 0.85 after (one run each), and one node
with 2 or 8 writers of 16 MB files 0.56 to 0.63. With 8 writers the node's thread was busy three
quarters of the time, at twice the usual CPU time per MiB. The likely cause, unconfirmed, is that 8 MiB
of queued data per file has left the CPU cache before it is sent.

64 nodes on flash (`bench ingest --size 256M`) write 5.87; 5.29; 5.43 GB/s and read 6.32; 6.25; 6.28.

## One stream: huge pages and a later readahead

The cluster had 8 cores to itself, while compilers and tests overloaded the other 24. Everything cost
up to twice the idle machine's CPU time, and single runs differed by a factor of two. That noise had
hidden two gains in the section above. This time one cluster per variant stayed up, and 30 short runs
alternated between them.

| per MiB, from a trace and a profile before the changes | µs | floor |
| --- | --- | --- |
| write: `read` of `/dev/fuse`, half of it pinning the node's buffer page by page | 290–350 | one copy |
| write: checksum and bookkeeping | 65–130 | one pass |
| write: `sendmsg`, a third of it the loopback's receive path | 220–290 | one copy; none with a host adapter |
| read: request to the end of the send of the inode's read and the readahead | 80–105 | |
| read: the inode's round trip, behind the first readahead data | 310–365 | 200 |
| read: `writev` to `/dev/fuse`, over half of it pinning | 230–265 | one copy |
| read: the caller's verification, beside the node's receive and checksum | 210–240 | the caller's own |

2 GB/s allows 524 µs per MiB. A write is the sum of its rows on one thread. A read is the sum of its
rows in series, and the round trip, the copy and this caller exceed 524 µs by themselves. FUSE has no
way to copy into the caller's buffer before the reply, so the copy cannot overlap the round trip.

| `bench stream --size 140M`, flash: median (minimum) of 30 | write (GB/s) | read (GB/s) | CPU of writer, reader (ms) |
| --- | --- | --- | --- |
| before | 1.25 (0.82) | 1.02 (0.89) | 99, 80 |
| FUSE and readahead buffers in huge pages | 1.39 (0.74) | 1.14 (0.97) | 88, 67 |
| and readahead delayed by 1/4 of the latency | 1.37 (0.73) | 1.22 (1.06) | 91, 79 |
| by 1/2 instead | 1.36 (0.79) | 1.20 (1.01) | 89, 75 |
| by 3/4 instead | 1.42 (0.67) | 1.07 (0.96) | 87, 80 |

The delay is a third of the latency. It costs a timer and a wakeup per request, which takes back most of
the CPU time that huge pages saved the reader. These failed:

- I expected the readahead to be best just before the reply, so that its data arrives during the next
  round trip. In a series where huge pages alone read 1.09 GB/s, that gave 0.98, or 0.91 with a window
  of 2 MiB. Just after the reply it gave 1.01.
- The first pool's size was no multiple of 2 MiB, and writes gained nothing (1.39 against 1.37). Linux
  does not align such a mapping, which probably left the most used buffers in small pages.
- With huge pages, the first `ingest --size 64M` of 64 new nodes fell from 2.70–2.84 to 2.03–2.28 GB/s,
  and later runs on the same nodes did not. This machine is slow to supply a new huge page. A mount now
  takes the page faults of 9 buffers, about 10 MiB, when it starts. The destination of a read left the
  pool, so that concurrent reads of tiles touch no further huge pages.

| alternating runs on 8 cores (GB/s unless stated) | before | after |
| --- | --- | --- |
| `stream --size 2G`, flash, write | 1.46; 1.20; 1.25; 1.29; 1.28 | 1.78; 1.72; 1.58; 1.58; 1.53 |
| the same, read | 1.22; 1.14; 1.16; 1.32; 1.01 | 1.36; 1.33; 1.38; 1.30; 1.32 |
| `stream --size 280M`, modest, write and read: median (minimum) of 10 | 0.92 (0.57), 0.51 (0.50) | 1.05 (0.73), 0.57 (0.49) |
| `ingest --size 64M --threads 1`, 64 new nodes, flash, write | 2.72; 2.54; 2.67; 2.98 | 2.75; 2.54; 2.50; 3.43 |
| the same, read | 3.61; 3.20; 3.31; 3.24 | 3.77; 3.52; 3.56; 4.00 |
| `publish --threads 4`, 64 nodes, flash (tiles/s) | 3,539; 3,172; 3,110 | 3,540; 3,318; 2,914 |

The modest and publish rows precede the early page faults.

Judged and not built:

- The commit after each 64 MiB stops a stream for 5 to 7% of its time on flash and 16% on modest.
  Accepting writes during a commit needs a second generation in `WriteBuffer`, with its own failure
  cases. Waits for the allocator are under 1%.
- `splice` from `/dev/fuse` would avoid the pinning, but adds a system call to every small request, and
  a pipe for 1 MiB plus a header exceeds the default limit for an unprivileged mount.
- `vmsplice` into the socket would let the kernel read a buffer after its command has timed out, which
  `BlockDevice` forbids. Like the second event loop, it helps only with the disk server.

## Small reads need their round trip

Suppose a node answered a read without a command sent after the request arrived. It could have been
paused just before, for long enough to be taken over, while a peer overwrote the file. Without a clock
nothing in its memory differs in that case, so it would return old bytes. A read lock on the device
does not help, since the takeover voids it. One thread's 4 KiB reads are therefore limited to 4 KiB
per round trip: 20 MB/s at 200 µs, and 10 to 12 MB/s as measured. `st_blksize` is 128 KiB so that
buffered libraries ask for more.

A small write is answered from memory and reaches 161 MB/s at 4 KiB. A node that has been taken over
fails the handle later.

## Direct I/O against the page cache

Built in "Read through the page cache, validated at open or at each read". The last columns count
stale results in 100 rounds of a synced write on one node and a read through an open descriptor on
another.

| `dd`, flash | 1 MiB reads (MB/s) | 4 KiB reads (MB/s) | stale | stale if the writer restores the mtime |
| --- | --- | --- | --- | --- |
| direct I/O | 1,116–1,533 | 10–11 | 0 | 0 |
| cache, validated at each read | 509–603 | 8 | 0 | 100 |
| cache, validated at open | 926–1,032 | 374–378 | 100 | 100 |

Validation at each read costs the same round trip, as a GETATTR, and the kernel reads ahead only
128 KiB. Validation at open makes small reads 35 times as fast and breaks linearizability. Direct I/O
stays.

## One event loop against two

Built in "Send bulk data through a second event loop": a thread with its own connection carries all
bulk commands, so the socket copies leave the node's thread and no read of an inode waits behind them
in the socket.

| `bench stream --size 2G`, flash | write (GB/s) | writer's CPU (s) | read (GB/s) | reader's CPU (s) |
| --- | --- | --- | --- | --- |
| one loop | 1.72; 1.26; 1.35 | 1.14; 1.59; 1.48 | 1.05; 0.84; 0.88 | 1.10; 1.47; 1.34 |
| two loops | 2.22; 1.80; 1.55 | 1.42; 1.68; 2.02 | 0.91; 0.88; 0.93 | 1.79; 1.82; 1.89 |

It writes 14 to 43% faster and reads no faster, for up to 60% more CPU. The gain is the socket copy,
which exists only with the disk server: a host adapter reads the buffer by DMA. It would also make
each node two initiators, to be drained and fenced together. One loop stays.

## The lab's load

On a fresh volume with preallocated memory and the fsync change, p99 was 72 ms beside 2.95 GB/s.

A small volume cannot stand for 95% of 400 TB. At 3 GB/s, the windows, the scenes in progress and the
deleted scenes that await a heartbeat round need several gigabytes of free space. `bench/lab-day`
therefore fills 87% of 400 GB with zeros, which take no memory, and ages the rest. Its free space is
less scattered than that of a volume that was aged throughout.

| modest, 95% full, one run each | free | tile deletion | ingest (GB/s) | p99 (ms) | CAWs/s |
| --- | --- | --- | --- | --- | --- |
| 16 GB, aged throughout with tiles as half of the bytes, 5 s | 0.8 GB | no | 0.22 | 1,472 | 19,781 |
| 100 GB, 87% zeros, tiles 5% of the other bytes, 6 s | 5.4 GB | no | 1.73 | 379 | 16,813 |
| 160 GB, after "Cut compare-and-writes on a full volume", 10 s | 8.2 GB | no | 2.91 | 96 | 10,791 |
| the same with one node dead, 28 s | 8.6 GB | no | 2.94 | 77 | 10,195 |
| the same with one node paused, 30 s | 8.0 GB | at the end | 2.64 | 517 | 11,949 |
| no fault, 16 s | 8.0 GB | 556/s | 2.40 | 134 | 15,598 |
| no fault, 93% full, 10 s | 11.9 GB | 556/s | 2.73 | 93 | 12,761 |
| no fault, 91% full, 12 s | 15.0 GB | 556/s | 2.74 | 87 | 12,688 |
| the same with one node paused for 22 of 30 s | 15.0 GB | 556/s | 2.73 | 177 | 14,456 |

The rates include the time to finish the last scenes. `scale_experiment lab SEED` runs a similar load
in virtual time with 20 GB free. Over 150 s its p99 was 44 ms until tile deletion began and 51 to 61 ms
afterwards, when the LUN just carried the 3.1 GB/s and the scenes' latency slowly grew.

The remaining limit is the CAW engine. Deleting a tile costs about 7 CAWs, which takes the engine to
70%. They arrive in bursts of up to 40, every command waits behind them, and the data windows take
that wait for their own queue. admission-control.md lists what was tried against it. Making bulk writes
leave 1 MiB of the window to small files changed nothing (p99 70 against 70 ms in virtual time).

With a paused node, the survivors' p99 stays near 87 ms except for about four seconds. The silent node
holds up the heartbeat round, and when the round ends, all nodes free their orphans at once. In virtual
time, with 2.9 GB/s offered and one node crashed, p99 over those 5 s was 128 ms. It was 62 ms when the
reclaimer slept three times as long as each of its transactions had taken, and 77 ms with a sleep that
applies only without a backlog and with 4 GiB free.

A silent node holds up every heartbeat round until it is taken over, and then all nodes free 16 s of
orphans at once. With space to spare, reclamation now pauses between its transactions. In virtual
time, p99 after a crash fell from 128 to 77 ms.

## The full day

`bench/lab-day` at the commit "Add sparse contents to the churn and exhaust workloads", 30 minutes on an
otherwise idle machine. The p99 of each minute, in ms, victims included: 68, 76, 82, 93, 84, 90, 83, 90,
90, 79, 79, 77, 79, 82, 86, 87, 85, 74, 71, 81, 80, 78, 81, 75, 78, 73, 75, 71, 69, 78. Ingest ran at
2.81 GB/s, so the scenes fell behind their schedule by up to 158 s. The link was 88% busy and the CAW
engine 77%, which is the state that admission-control.md describes under "Beside a busy CAW engine".
