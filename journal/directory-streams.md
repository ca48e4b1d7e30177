# The memory of open directories

## Problem

Each directory stream held its own decoded listing, without a limit. A listing must stay a snapshot, because
a rename is all-or-nothing to every reader.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Stream the entries in hash order | Constant memory, but a reader could see both names of a renamed file, or neither. |
| Fail `readdir` above a limit | One program that leaks streams would break `ls` for everybody. |
| Write snapshots to a temporary file | It needs a local disk, and blocking I/O beside the heartbeats. |
| **Share equal snapshots, encode them, and evict above 256 MiB** | A stream whose snapshot was evicted lists the directory again, and continues if the digest is the same. |

An entry takes 8 bytes and its name. 300 streams of one directory with 3,001 names of 20 bytes added 79,248 KiB
to the node's resident size before, and 1,892 KiB after (one run each, disk server with `--memory`).

## What is left

`readdir` fails with ESTALE if its snapshot was evicted and the directory has changed; `rewinddir` recovers.
Streams at their end are evicted first. The newest snapshot stays even if it alone exceeds the limit. While a
directory is being read from the LUN, its entries are still held decoded.
