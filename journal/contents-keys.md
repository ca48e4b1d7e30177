# Contents keys

## Problem

`stat` took two round trips, a tile read by `tar` eight, and GDAL listed its directory at each open. Caching entries and attributes
needs a recall, but a publish must not pay for finding out that nobody caches its directory.

## How a change learns of holders

| option | verdict |
| --- | --- |
| Every change reads the key's row | A command and a round trip per change. |
| A flag in the directory's inode, as in the prototype | A holder can set it after the changer's read, and read the leaf before its delayed intent. |
| A flag in the directory's state, which a change reads beside its commit | The recall would follow the commit, so a third node could see the new name before the holder stops denying it. Reading it earlier costs a round trip. |
| A new record type for marked leaves | An intent stores one range twice. With the first byte changed, a half-full leaf no longer fits. |
| **A mark in each record's header** | Chosen. The changer's own CAW proves it. The first two holders pay a CAW per leaf, and the next change of each leaf a read. |

A file's changer does not know its directory, so a file's mark is that directory. Marking at the walk costs a CAW per file: 2,374
for 2,000 files. So a create sets it for free, unless the node has just changed one of its new files, as unzip does. Such files, and
those that were moved between directories, still cost the first walk that CAW.

## Dead holders

The prototype blocked changes for 16 s. Waiting a read lease from the posting of a request fails when the request list is full. So
any gap in a holder's lease voids its keys, and a changer needs only a slot that has been unchanged for 5 s. A create then waits at
most 6.25 s in `StalledHolderDefersACreateForOneReadLease`.

## The exclusive key

It is only a mark that names a slot. Its holder writes through, so readers recall nothing, and a second holder just rewrites the
marks. It cut the reads of gdal2tiles from 6,485 to 3,291, and an unlink by `rm -rf` from three round trips to the two of its
transaction. `rm -rf` cannot become three times faster while each unlink is durable.

The first version let a rollback restore an exclusive mark. But a peer that reads the aborted intent sees a shared mark and writes
none, so the owner's next attempt recalled nobody. The model had missed it, because it rolled back only pending intents, and so had
2,500 seeds. A real history with a wrong ENOENT from `unlink` led to it.

A split ends the key, because following it would need the new leaves' directory. So does a create with a deferred intent, which
keeps publishing on its usual path.

## Policy

A settle time of 2 s was the first plan. At the lab's 0.55 tiles/s per directory, a third of the directories would then qualify at
any moment, and their next tile would wait for a recall. With 10 s, it is 0.4% (calculated). Prefetching after any lookup would
multiply the reads of a tile server, so it needs a listing or dense lookups.

## Measurements

32 cores at a load near 100, so times include scheduling delays. Elapsed time per file in units of the LUN's latency of 10 ms;
500 published tiles of 32 KiB in five directories, unprivileged, one run on a cold node each:

| | `ls -lR` | `du` | `tar` | `rsync` | `cp -a` | `rm -rf` |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2.26 | 2.22 | 7.82 | 7.47 | 10.67 | 3.78 |
| after | 0.29 | 0.24 | 0.58 | 0.50 | 1.03 | 3.61 |

That `rm -rf` had to recall five holders and check each shared leaf. In the disk server's trace, a directory takes 17 round trips
before its files are served from memory, so trees of small directories gain much less.

`bench/programs`, modest, as reads; CAWs. One run before; after, the median of three on different nodes, or one run (*), or two (†):

| | before | after |
| --- | --- | --- |
| three imports of numpy, the first one cold | 5,993; 298 | 1,889; 332 |
| `ls -lR` of 2,000 files | 9,113; 59 | 4,030; 464 |
| `du` | 8,528; 30 | 2,678; 449 |
| `tar` of 200 tiles | 2,356; 206 | 499; 143 |
| `rsync` | 2,830; 210 | 731; 125 |
| `cp -a` | 3,012; 210 | 798; 137 |
| Zarr read | 2,095; 221 | 761; 273 |
| MBTiles * | 7,766; 830 | 5,139; 834 |
| 300 SELECTs † | 1,488; 140 | 510; 148 |

100 GDAL opens among 50,000 files took 1.9 s, and 1.2 s on FUSE's floor (†).

The traces showed three flaws. Two nodes that started together defeated each other's marks. A holder lost its key whenever its own
change was rolled back for a recall. And a quarter of `tar`'s files were read twice, because a read into a file's last block evicted
its extent.

## Not solved: listing a large directory that peers change

The same opens took 65 s beside two writers, which kept 350 of their 376 creates/s. Such a directory gets no key, and a snapshot
needs two equal passes, so each listing waits for its turn to pause the writers.

| option | verdict |
| --- | --- |
| Accept a pass that differs only by new names | Not linearizable: it can show a later create without an earlier one. |
| Read the journals, make one pass, and undo the later intents through their previous bodies | Needs no pause. But it needs a version counter per record to rule out two changes, a consistent cut of the journals, and rules for deferred intents. Not built. |
