# Coherent pages and sizes in the kernel

**Problem.** kernel-sizes.md left 31 of 46 I/O cases silently wrong. Two nodes that stored into one page lost each other's bytes, as
`numpy.memmap` does, and 8 of 10 concurrent 16 MiB writes were mixed. File keys now tell a node when to act. This entry covers what it
then does to its kernel; docs/internals/kernel-cache.md has the resulting rules.

Results are from three mounts on a 32-core virtual machine with a modified Linux 7.3, under a load average of 30 to 90, on a disk server with
`--memory`. The stress test below had nine processes store, load, append, truncate, punch, `sendfile`, `stat`, `open` and lock one file at random.

## Who makes the calls

| option | verdict |
| --- | --- |
| threads of the node, and a child that fails requests after its death | the earlier design: two threads per call, and a fork at the first one |
| a fork per shrink or size probe | the prototype. Linux 6.1 can deliver a running SG_IO read to the child's copy of the buffer |
| one process, forked before the device is opened, with a thread per call | chosen. A killed node exits at once |

A helper that was killed during the self-test hung the mount: a thread in an uninterruptible wait keeps the socket open. A call that takes
500 ms now also checks the helper's state.

The self-test first passed without running, because its file was not found and ENOENT counted as a detached mount.

## Lowering the size

Only an attribute reply lowers it. The requesting thread then locks the last page and zeroes its end, at an unknown later time.

| option | verdict |
| --- | --- |
| shrink to the exact size | the prototype's first version zeroed bytes that the peer had written since |
| shrink to the page's start, and grow again | the prototype. Valid bytes raise SIGBUS in between, and a dirty page would be lost |
| exact, unless a read of that page is waiting; fail a read that could be damaged | 2 of 9 processes got SIGBUS in 8 s. A push follows a drop, so the next read is already on its way |
| pushes stop at the page's end | 3 of 9 in 15 s. Wrong guess: that `stat` and `open` caused the rest |
| only a read of that page, or `lseek`, sets the exact size | 7 of 9 in 10 s. Kernel stacks had shown the shrink waiting for a *later* read of the page; an abandoned invalidation can remove the page first |
| the same, but drops wait for the zeroing, and the later read is served without a peer | chosen: 0 of 9 in 12 s. Four reads failed, and the kernel repeated them |

Two loops never ended in the first version. One waited for a size that had been raised again. The other repeated a shrink that the kernel
discards while a local `ftruncate` waits for a page, whose read waited for that shrink. A shrink now gives up after eight attempts, and continues
in the background.

An append whose offset lies beyond the size was to fail with EAGAIN, which programs take for an empty pipe. It now succeeds. The kernel's size
stays too large until the next page read, `open` or `fstat`.

## Other additions to the modelled rules

- **The model applies replies at once.** The kernel applies the size of a SETATTR reply when the caller runs. An update waits while that thread is
  runnable, for at most 200 ms. A barrier on the inode lock would be exact, but the caller can hold that lock while it waits for a page.
- **The model assumes that one node's writes and mappings agree.** The kernel lets a page be read and dirtied during a direct write, whose
  writeback then undoes the write. So each write to a file with pages drops its range and blocks page reads.
- **Linux 6.12 writes back a copy of a page**, and an invalidation does not wait for that. A drop also waits until no request is queued and no
  writeback is running. This is from the source, and was not reproduced.
- **A reader starved for 7.5 to 10.6 s** beside two writing nodes. Wrong guess: its second read of the inode. Using the version that it had found
  unlocked did not help alone. The cause was that drops during its wait restarted it. Ignoring those, its longest call took 2.1 s in a run
  of 35 s. A writing node still had a call of 7.6 s in that run, which is unexplained.

## Not changed

An exclusive `fcntl` lock on a mapped file still excludes other nodes' locks, so SQLite's WAL mode still admits one node. Its index would
be coherent now, but each access from another node would move the write lock.

## A node that is cut off

The independent check found that a running node whose commands stall served stale pages to mappings and `sendfile` for the whole outage
(8 s of 8 s), after its takeover and a peer's `fsync`. Only a recall or a rejoin dropped pages, and both need the LUN.

| option | verdict |
| --- | --- |
| drop the pages at each heartbeat interval without an answer | a node whose reads still work fills them again, and is stale for an interval |
| tie pages to the read lease | it is off in virtual machines, and its 4 s would stall mappings whenever heartbeats are 10 s late |
| drop them, and admit none, once the last acknowledged heartbeat is 13 intervals old | chosen; peers need 16. No stale page in the same experiment |

`evict` of a healthy node without a read lease can still precede the drop, until its next heartbeat.
