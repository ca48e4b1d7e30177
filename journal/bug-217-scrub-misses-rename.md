# Bug 217: `scrub` exited with 0 after skipping a renamed subtree

**Found by** an independent model tester, in the report "operator".

**Symptom.** A directory moved from an unvisited parent to a visited one. Its damaged file was not listed.

**Cause.** `scrub` walked the directories once.

**Fix.** It repeats the walk until no leaf has changed, up to ten times. A later walk verifies the entries of changed
leaves, once each. It skips files whose creation stamp is later than the slot table at the start, or it would never catch
up with an ingest. Exiting with 8 after any change was rejected, since the lab's volume always changes. So was a set of
all visited inodes, which takes tens of GB.

**Test.** `ScrubTest.FindsWhatMovesIntoAVisitedDirectory`; `DoesNotChaseNewFiles` bounds the work.

**Cost.** Directories are read 2 to 10 times, files in changed leaves up to twice, and each leaf takes 9 to 18 bytes of memory.

## A file that is renamed past all ten walks

In the leaves, that looks like a create and an unlink, so the tool cannot tell it from an ingest without the nodes.

| option | verdict |
| --- | --- |
| Exit with 8 if the last walk has found a change. | Built in 0aaf361, and undone: no scrub during an ingest could succeed. |
| Walk a temporary snapshot. | `scrub` works without a mount, and the snapshot would retain all deleted files for days. |
| Read the allocated blocks that no walk has visited. | The set of visited blocks takes 32 GB for 1 PB. |
| Count moves in the journal, atomically with their commit. | The journal's sector is full. |
| **Count moves in the heartbeat.** | The slot has room, and 0.4.0 ignores the field. |

**Fix.** `Slot::move_number` changes after each rename between two leaves, and after each link. The first move of a file that the same incarnation has created is exempt, because it publishes that file.
So without a counted move, a file can hide from only one walk of two. After every second walk that has found changes, the scrub awaits three heartbeats of each node. It ends if no number and no slot has changed.
After five such pairs it lists its path as unverified, and exits with 8. A single file or a snapshot needs one walk. Directories get no exemption, since each new ancestor could hide a file from one more walk.

**Test.** `ScrubMoveTest` moves the file out of each leaf just before the scrub reads it. It replaces the expected failure, whose file stayed in one leaf and so was never missed.

**Cost.** A scrub of a changing volume waits about 3 s at its end, and during an ingest takes two walks instead of ten. It exits with 8 beside continual moves of older files or directories, although it has
probably found them. A node remembers up to 56,000 new files, in about 2 MB.

## Resumed and very large scrubs, and repairs

Beyond `max_leaf_count` the later walks visited only directories, and a resumed scrub skipped what it had finished. Either missed a file that was renamed once, which no move number shows.

| option | verdict |
| --- | --- |
| A digest of the finished part in the checkpoint | Any create or unlink changes it, so a scrub of a volume in use could never resume. |
| Compare each leaf's stamp with its node's sequence number at the start | It needs no clock, but the numbers of 256 nodes do not fit in the checkpoint. |
| **Compare change times** | Each rename and link sets one, also on a node of 0.4.0. |

**Fix.** The later walks cover the whole tree. Where a leaf's earlier value is unknown, they verify an entry if it or an ancestor has changed since `min_change_time`. That is the slowest clock of the
live nodes at any start of the scrub, less a lease period. The checkpoint stores it in a trailing field. A leaf without a digest counts as changed, so the move numbers decide whether such a scrub is complete.
An online `repair` counts as a move.

**Tests.** Case `217.resumed_scrub_verifies_renamed_files`, which missed one of two damaged files before; four in `ScrubMoveTest`, with two mutants; `ScrubTest.ResumedScrubAllowsForTheSlowestClock`.

**Cost.** A resumed scrub reads each inode of the finished part once more, and verifies the files there that have changed since its start. Beyond 100 million files, each later walk reads the further inodes.

**Open.** A node whose clock is set back, or that is mounted only between two starts of the scrub with a slow clock, can still hide a file. The first call in `ResumedScrubAllowsForTheSlowestClock`
shows that an inode with an older change time is skipped.
