# Round trips of real programs

`strace -T` on a LUN with 4 or 20 ms of latency shows each call's round trips, even on an overloaded machine. All figures are
single runs.

| cause | change | round trips |
| --- | --- | --- |
| The holder of a write lock had no readahead. | It has. | reads of `gdaladdo`: 152 to 12; of ENVI, with the next change: 228 to 53 |
| Each return to a sealed chunk committed. | After the first, small writes stay in memory. | writes of MBTiles: 660 to 531, much less than expected |
| The cause of that: every commit turned rewritten pages into extents that had to be read again. | A buffer that has been read caches what it writes. | reads of MBTiles, with contents keys: 776 to 223 |
| A change of a lock list read the inode and the list. | It uses the list that it wrote last. | locks of a GeoPackage: 399 to 255 |
| A delegation took 24 grants. | It takes 6. | 300 queries: 36 transactions to 9 |
| Random reads loaded one extent at a time. | After one seek per 512 KiB, a file of up to 32 MiB is prefetched. | 64 seeks in 8 MiB: under 30 in virtual time. On mounts, noise hid any gain. |
| `futimens` read the inode, committed the writes, and then committed the time. | One commit. | `tar -x`: 8 per file to 5 |

The cached lock list first broke locking on a full volume: an attempt on an outdated list moved a block of the lock reserve into
the pool. It is not used there.

## Archives

Milliseconds per file on modest, from `bench/programs`, with both versions running at once under a load average of 100.

| | tar | unzip | rsync | cp -a | Zarr | rm -rf |
| --- | --- | --- | --- | --- | --- | --- |
| 6eb1039 | 12.7 | 61.3 | 31.5 | 20.5 | 55.8 | 4.6 |
| now | 7.6 | 26.9 | 34.7 | 16.1 | 24.6 | 5.1 |

The goal of 3 times is missed. rsync makes six changes per file, each durable when it returns, and `rm` a lookup and a commit.

| option | verdict |
| --- | --- |
| Buffer `fchmod` and `futimens` like writes | Rejected: it weakens the first guarantee. A prototype gained 1.8 times for tar and 1.1 for unzip and rsync. |
| Commit the writes with `fchmod` too | Built, and included in unzip's figure above, where it saved 2 of 16 round trips. Withdrawn: it takes the path of rule D12 away from its tests. |
| Change attributes by one plain CAW | Rejected: it could land after the node's takeover. |
