# The benchmark harness

The load generator shares 32 cores with the system under test, has to verify every byte, and has to
keep telling the truth while nodes are killed and paused. All figures here are from a 32-core
virtual machine that was running compilers at the same time, so they show ratios at best.

## Checking data cheaply

Options: store a checksum per file and hash on both sides; generate each file from a random number
generator; or derive each sector from a fixed pattern and one hash. A checksum does not say where
the damage is, and a generator costs a multiplication per word. I chose the third: one hash per 512
bytes and an XOR per word. On tmpfs, writing 2 GB took 0.05 s of user time and verifying it 0.08 s.
At 59,000 tiles/s the whole generator used 0.8 to 0.9 cores in user mode. The kernel's side of the
FUSE calls, in the same threads, is about ten times that.

The first version used SplitMix64 without its additive constant. That maps 0 to 0, so for key 0 the
masks equaled words of the pattern and the file held zeros and repeats. The uniqueness test found it.

## Faults without false verdicts

- Between a kill and the remount, the mount point is a plain local directory. With absolute paths a
  reader gets ENOENT there, which looks like a lost tile. Each mount is therefore used through a
  descriptor, which answers ENOTCONN until it is replaced by one that shows the run's directory.
- A child process closes the descriptors that it inherits, and each close sends FLUSH. Restarting
  the disk server from a process with open files would wait for the disk server. I considered a
  separate injector process and a raw `clone`; a thread with its own descriptor table is smaller,
  and also serves the tests.
- Readers tied to nodes would stall behind a paused one, and readers that pick at random would all
  end up blocked on it. Each read goes to the node with the fewest calls in progress.
- Writers wait for the deleters. When a bug killed every node, they waited forever; the wait now
  has a timeout.
- I assumed that `statfs` was current. It lags by a heartbeat, so a fill to 50% reached 52.6%. The fill
  now waits until it settles. I blamed the same lag when `exhaust` wrote 501% of what was offered,
  but waiting changed nothing: a file deleted just before still counted as used after 2 s. The
  scenario now runs `exhaust` before it deletes anything itself.

## Changes that affect comparisons

Any gain from these belongs to the rig. None was timed by itself, except as noted. Compare two versions of the node only under one
generator, server and script (`cluster up --node-binary`).

| commit | change | effect |
| --- | --- | --- |
| 85f0884 | A tile's missing directories are created from the deepest one up, as `os.makedirs` does. | One `mkdir` instead of five for the tiles that set a short run's p99. All earlier figures, such as those of 0.1.0, include the five. |
| d82b568 | `ingest`, `open-loop` and `one-thread` of `bench/publish-limits` run for 60 s instead of 10, and `open-loop` honours `PREALLOCATE`. | The cold start is a smaller share: `ingest` has a p99 of 74 ms instead of 187 (commit-wait.md). The targets still judge the whole run. |
| 0d63677 | With affinity, the disk server polls. | busy-polling.md separates it from the node's polling. |
| 54db9d7 | `LOAD=read bench/lab-day` reads scenes with 16 threads instead of one per writer. | Another concurrency, so its read rates are not comparable with earlier ones. |

## The ceiling

One process serves all mounts, so that the cross-node checks run unchanged. 64 mounts, 32 KiB tiles:

| variant | z/x/y, tiles/s | flat, tiles/s |
| --- | --- | --- |
| one lock per directory, three runs | 59,450; 59,567; 51,131 | 18,743; 17,225; 10,723 |
| 64 shards per directory, one run, busier machine | 45,045 | 47,849 |

The figure is lower than FUSE allows. Three alternating runs of each pair, 2 s, two threads a mount:

| arrangement | tiles/s |
| --- | --- |
| one filesystem process, one generator | 40,686 to 45,242 |
| one filesystem process, 64 generators | 51,102 to 56,389 |
| 64 unrelated filesystem processes, 64 generators | 92,344 to 101,636 |
| the same, each pair pinned to one core | 104,655 to 110,639 |

So sharing an address space or a descriptor table costs the ceiling about half, and the generator
about a fifth. Page faults for new tile data are the ceiling's largest cost after wake-ups. Giving
each generator thread its own descriptor table gave 78,623 in a single run; the machine was too busy
to repeat it, so it is not adopted. It is the next thing to try, on an idle machine.

One thread on one mount publishes 3,800 to 4,100 tiles/s on the daemon's core, and 560 to 720 on
another core: waking an idle virtual CPU costs several times what the request does. Latency and
single-node figures depend on that more than on the filesystem.
