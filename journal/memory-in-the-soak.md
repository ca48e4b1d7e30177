# A node's memory in the soak

## Problem

In [the first soak](check-tools-and-soak.md), the node with a load and no faults grew from 55 to 230 MB in 30 minutes, and had not levelled off.

## Result

**The data cache was still filling. No leak showed.** Two runs of `soak` at c357cdb1 ran side by side, one with `data_cache=8MiB`. The figures are that node's resident memory in MB.

| minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the default of 128 MiB | 74 | 146 | 202 | 253 | 286 | 291 | 290 | 288 |
| 8 MiB | 68 | 106 | 121 | 124 | 125 | 123 | 127 | |

The first run published 174,031 files, two and a half times as many as the first soak, and passed. `ExtentCache::size_` was read from the process once a minute.
It rose by 7 MB a minute, and the resident memory by 10 MB. Both stopped in minute 19, when the cache was full. In the following 16 minutes, the memory stayed between 283 and 294 MB.
With the small cache, it still rose from 121 to 127 MB in 20 minutes, so these runs would not show a leak of under 0.3 MB a minute.

The cache's 26,000 extents averaged 5 KB. It drops a larger extent once that has been read to its end, but keeps one of a single block, which may be a database page.
So the smallest tiles fill it slowly. Its key is an extent's address and checksum, so a deletion removes nothing. The two runs differ by 163 MB for 126 MB of data,
because the limit does not count the lists and the allocator's size classes.

Nothing was changed. `heaptrack` was tried first, but the node did not finish its start under it.
