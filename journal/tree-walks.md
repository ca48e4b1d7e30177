# Listings, tree walks and gdal2tiles

## Problem

GDAL lists a directory at nearly every open, and `find`, `du` and `rm -rf` wait for each call before
the next. None of them had been measured. All times below are from a 32-core virtual machine on which
builds and other benchmarks were running, so counts are more reliable than seconds. `nice` did not
protect the timings: with scheduler autogroups on, builds at nice 19 in other sessions took up to 88%
of the CPU.

## What gdal2tiles asks for

One node, 85 tiles of 40 kB, counted with `perf record -e fuse:fuse_request_send`. Per tile:

| LOOKUP | READ | GETATTR | WRITE | OPENDIR, READDIR, RELEASEDIR | others | total |
| --- | --- | --- | --- | --- | --- | --- |
| 56.7 | 9.7 | 6.5 | 5.3 | 2, 4, 2 | 9.2 | 95.5 |

With a latency of 5 ms, the run took as long as about 95 round trips per tile. Wrong guess: that the
listings would be the largest part. GDAL probes each new name eight times, and each probe looks up
four components. The two listings cost about 4 round trips on one node, and more when eight nodes
write to each directory.

## Listing from the cached buckets

A listing read the trie twice, level by level: twice the depth in round trips even if nothing had
changed. The second pass proves that each leaf kept its image since the first, and that proof does not
need the first pass to be recent. So the cache supplies the first pass and the addresses of all blocks,
which are then read at once. The node's own commits are in the cache, so its own changes cost no second
pass. Three smaller changes went with it:

- A small directory is read up to four times before the lister asks for a pause, which costs a dozen
  round trips and stops the writers.
- READDIRs that arrive during a listing share the next one. Sharing the running one would break
  linearizability. A test counts the listings; the gain was not timed, and gdal2tiles has one lister
  per node.
- Root's OPENDIR reads nothing. Other users still need the mode. Listing at OPENDIR, in that same round
  trip, was not built: a descriptor that is read much later would show old entries.

| | before | after |
| --- | --- | --- |
| `LEVELS=4 NODES=8 PROFILE=slow bench/gdal2tiles`, one run, seconds | 50.0 | 46.5 |
| the same, LUN commands per tile | 113.5 | 108.3 |
| cold `find` of 100,000 tiles in 1,034 directories, seconds | 4.85; 4.79; 4.99 | 4.48; 4.20; 4.04 |
| second listing of 40,000 entries, reads | 1,222 | 615 |

The cold listing of 40,000 entries did not change: 47 to 60 ms before and 53 to 63 ms after, in five
alternating runs. With the machine overloaded, single runs took up to 420 ms before and 705 ms after.

To check the shortcut, the lister in `spec/reader.pml` was changed for one run so that its request
begins between the two passes. The three passing searches still passed, and the three mutants still
failed. With the comparison against the cached leaves removed, 30 of 1,000 simulator seeds and
`ListingDuringRenamesShowsExactlyOneName` failed.

## Prefetching

`find`, `du` and `rm` call `stat` on a directory three round trips before they list it. The first
`stat` now reads the top three levels of the trie in the background.

| seconds, alternating runs on new mounts | without | with |
| --- | --- | --- |
| cold `find` as above | 4.48; 4.20; 4.04 | 3.53; 3.51; 3.48 |
| `ls -l` of 512 directories, where the prefetch is wasted | 0.472; 0.478; 0.474; 0.469 | 0.472; 0.463; 0.468; 0.497 |

Prefetching the files' inodes was not built, because it saves nothing. With the leaf cached, LOOKUP
reads the leaf and the inode in one round trip, and UNLINK then has both. On 600 files at 5 ms, `du`
takes 2.3 round trips per file and `rm -rf` 3.6, including the directories; the requests for the files
alone need 2 and 3.

## Why `stat` takes two round trips

`stat` sends LOOKUP and then GETATTR. One read could serve both if the two were known to come from one
system call. They cannot be:

- `open(O_PATH)` sends a LOOKUP and nothing else, because `do_dentry_open` returns before it calls the
  filesystem. An `fstat` of that descriptor, any time later, sends the GETATTR.
- `fuse_getattr` in `fs/fuse/dir.c` passes no file to `fuse_update_get_attr`, so the request has no
  handle and no flag in either case.
- Under `strace`, the node read the same bytes for `stat` as for `open(O_PATH)`, half a second of sleep
  and `fstat`, except for the request ids, which were consecutive both times.

`PathDescriptorTest` has a peer write the file between the two calls. The other options:

| option | why not |
| --- | --- |
| an attribute timeout in the LOOKUP reply | The kernel then answers any process from its cache for at least a jiffy. |
| the same, with an invalidation sent right after the reply | An `fstat` can run before the invalidation. |
| LOOKUP from the cache, and ESTALE from GETATTR if that was wrong | `open(O_PATH)` and `readlink` of a file end at the LOOKUP, so they would get stale answers. |
| reading `/proc/TID/syscall` at both requests (6 µs each) | It needs ptrace access and shows registers, not which call they belong to. `stat("file/")` ends after its LOOKUP, and `stat("/proc/self/fd/3")` from the same buffer then sends a GETATTR with equal registers. |
| a new node id for each LOOKUP, to tie the GETATTR to it | The kernel then invalidates the dentry and looks it up again, and one file gets several kernel inodes. |

One round trip needs a lease on the inode, or a kernel that marks the two requests.

## The walk benchmark

The walker named each file by its whole path, so it paid four lookups where `du` pays one. It now uses
a descriptor of the directory. One walker needs 0.9 ms per `stat` and at least 1.2 ms per unlink, over
half an hour for a million files, so the large tree gets 16 walkers. The largest directory has 13% of
the files and one walker, which bounds both phases.

Sixteen walkers on one node removed 100,000 tiles in 37 s, at 2,000 to 5,800 files/s in a cycle of six
seconds. That fits the node's orphan queue, whose 19,968 entries each wait about five heartbeats, but
no experiment confirmed it. With one node per walker the removal takes 18 s. It then costs 11 CAWs per
file instead of 8, of which the unlink needs 3; the rest was not traced then. mass-removal.md has the trace.

One run each on the flash profile, in seconds, with the ceiling's in parentheses:

| files | walkers | list | `stat` | remove |
| --- | --- | --- | --- | --- |
| 40,000 in one directory, real `ls -f` and `ls -l` | 1 | 0.05 (0.036) | 36.8 (11.3) | |
| 100,000 tiles | 16 | 0.47 (0.22) | 16.5 (5.0) | 18.0 (5.3, from one mount) |
| 1,000,000 tiles, everything confined to 4 cores, removal from one node | 16 | 1.5 (0.8) | 158 (38) | 348 (44) |

## The ceiling

For 2,000 z/x/y publishes and their verification, the ceiling and a real mount received the same 61,460
requests, equal for each opcode. The ceiling lacked `FUSE_PARALLEL_DIROPS`. With it, 16 threads on each
of 64 mounts published 30,827; 33,582; 22,792 tiles/s against 29,128; 30,570; 22,980, which is within
the noise. Two threads a mount gave 42,802 in the quietest run, with over half of their CPU time in
wake-ups and context switches, so `bench/ceiling` reports both thread counts.

## gdal2tiles on 64 nodes

`bench/gdal2tiles`, 5,440 tiles, flash. Every run is listed, and all trees were equal. "Before" is the
commit "Let the disk server take its memory before it listens"; the later runs include other changes
of the same day.

| version | other load at the start | local (s) | Diskbound (s) | ratio | LUN commands per tile |
| --- | --- | --- | --- | --- | --- |
| before | 4% | 9.5 | 14.1 | 1.48 | 113.4 |
| before | 83% | 15.9 | 16.8 | 1.05 | 114.1 |
| after | 0% | 9.3 | 11.6 | 1.24 | 108.2 |
| after | 19% | 10.4 | 15.4 | 1.48 | 109.8 |
| after | 25% | 8.4 | 12.8 | 1.53 | 108.3 |
| after | 43% | 8.0 | 14.1 | 1.76 | 108.7 |
| after | 99% | 12.6 | 46.1 | 3.64 | 119.2 |
| after | not recorded | 15.7 | 17.9 | 1.14 | |

The one run that began on an idle machine is just within 1.25, which is too little to call the goal
met.

A profile of another run on the cluster (15.4 s) has 66% of the CPU in gdal2tiles, 13% in the nodes and the disk server,
12% idle and 8% in unrelated programs. The nodes share the cores with gdal2tiles here, so their CPU
time alone makes the ratio about 1.25. Cores were idle although 60 to 70 threads were runnable. What is
left to cut is the 57 lookups per tile.
