# Bug 708: a delayed node unpinned the unnamed file of a later node

**Found by** an independent model tester (report `space`), by reading.

**Symptom.** `linkat` of an `O_TMPFILE` file gave `EIO` on a healthy node, after one read of a peer had been 8 s late.

**Cause.** The peer was emptying the pin lists of a slot whose owner had left. It checked its cached slot table, then
read a list, and then unpinned those inodes from whichever list held them. The slot had a new owner by the time of the
read.

**Fix.** One transaction reads the list, then reads the slot, and unpins only if that is not live. A node whose own five
lists are all unreadable still borrows a peer's, and its unnamed files can lose their pin when that peer leaves.

**Test.** `AbandonedPinListTest`.

**Cost.** One read per batch of an abandoned list.
