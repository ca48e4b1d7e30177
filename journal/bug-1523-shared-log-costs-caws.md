# Bug 1523: a line in a log that 64 nodes have open took 263 compare-and-writes

**Found by** an independent model tester.

**Cause.** Each `O_APPEND` descriptor holds the size key, from which the kernel takes the position after an append. A line recalled each holder twice, with two CAWs per recall.

**Fix.** Holders watch the inode and store receipts. [shared-files.md](shared-files.md#watchers) has the options and figures.

**Tests.** `SizeWatchTest` and its mutants.

**Left.** A line still waits for every holder, and costs one write of each holder's key list. The first two lines after 5 s of silence cost as much as before.
