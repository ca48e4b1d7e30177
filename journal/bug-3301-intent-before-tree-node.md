# Bug 3301: an intent could precede its tree node, and a repair then lost synced data

**Found by** a model that reviewed [the cheaper size push](cheap-size-pushes.md), by reading. It was not reproduced, and never released.

**Cause.** Since e1a0cef6, a commit wrote the nodes of the extent tree beside its intents. Suppose that the intent lands and a node does not, the host crashes, and its journal is lost
without an exact backup. `fsck --repair` then takes the intent for committed, and the inode points to an unwritten node. The salvage drops that subtree, which holds earlier, synced data.
File data can be written beside the intent, because the same guess then costs only the blocks of that write.

**Fix.** That part of e1a0cef6 is undone. The alternative is a repair that aborts such an intent if a new node fails its checksum; it was not built.

**Cost.** One round trip per level of the tree. Beside a follower, an append of 10,000 bytes takes 5.2 round trips in virtual time, instead of under 4.8.

**Test.** `KernelSizeWatchTest.IntentWaitsForItsTreeNode`. It was not run against the faulty code.
