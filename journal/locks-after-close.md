# A lock that a peer requests right after the holder's close

## Problem

`flock` and OFD locks end with the open file description. FUSE reports that by RELEASE, which the kernel queues
without waiting for it. So `close` returns before the node has removed the lock. A peer's `LOCK_NB` right after it
failed 16 times in 1,000, and HDF5, which locks each file that it opens, then could not open the file.

## Options

Only the last was built; the others were rejected on paper.

| option | verdict |
| --- | --- |
| Unlock at FLUSH, which `close` waits for | FLUSH comes for every descriptor. `flock FILE COMMAND` would lose its lock when any child exits. |
| Unlock at FLUSH if `/proc` shows no other descriptor | It scans every process, and misses mappings and descriptors in transit. A miss gives two holders. |
| A `fuseblk` mount, on which some kernels wait for RELEASE | It needs root and depends on the kernel's version. |
| Every refused request waits 250 ms | A scan of a job queue with `LOCK_NB`, and SQLite's busy handler, would pay it for every live holder. |
| Every refused request asks the holder to confirm | Exact, but each refusal costs two CAWs and a poll interval. |
| **FLUSH marks the handle's locks, and only a marked lock is waited for** | One more transaction in the close of a locked file. Other refusals are as fast as before. |

The mark is a list entry with the mode "unlocked", so the layout is unchanged and it conflicts with nothing. No
lock ever ends early: clocks decide only whether a request is refused that could have been granted.

- The holder keeps a mark for 2 s after the last FLUSH. An exiting process flushes all its files before it releases any.
- The peer waits at most 250 ms and 32 round trips. The RELEASE was queued before its request, so that only has to
  cover the holder's scheduling and one transaction. Waiting for the mark to go would starve beside a script whose
  children keep exiting, and would take a lease period beside a dead holder.

## What remains

A description whose last reference is a mapping ends at `munmap`, which sends no FLUSH. A list with 186 entries has
no room for a mark.
