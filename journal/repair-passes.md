# A repair reads each intact file once

## The problem

A repair analyzes the volume again after each stage, since the findings of a later stage may be consequences. One damaged bucket took five
passes: 273 s for 5 million files in virtual time at a queue depth of 128, or 13 hours per billion. Nearly all reads are of regular files' inodes.

| option | verdict |
| --- | --- |
| Apply all stages from one pass. | It gives up the rule that no block is freed while anything is detached. |
| Analyze only the changed subtrees again, as the tester proposed. | Each fix would have to undo its subtree's marks, counts and link counts. |
| A third bit per block, for "owned by a verified file" | 30 GB more for 1 PB. |
| Keep the marks of the verified files, and log all others so that they can be removed. | Chosen. Every other check runs unchanged in each pass. |

A later pass takes an entry of a regular file for verified unless the file is in a set of exceptions. It counts only if the sum of those
files' hashes equals that of the first pass, and no block is marked twice. Otherwise a whole pass follows, so a wrong assumption costs only time.

The first pass precedes the lock, and a paused node can commit until its journal is closed. So the repair compares all journals before and after.
The mutant `repair_after_late_commit` removes that. The first version of its test committed too early: the activity monitor already refuses that.

| `bench/checks`, modest | reads of a check | reads of a repair | ratio |
| --- | --- | --- | --- |
| 200,000 files | 208,238 | 253,170 | 1.22 |
| 2 million files | 2,063,678 | 2,331,860 | 1.13 |

What remains is directories and bitmaps, which each pass reads.

## Memory

Two bits per block were 61 GB for 1 PB, which left no room for the log. The second bit now exists only in groups with an inode, a bucket or a
tree node. By calculation, 400 TB of tiles and 600 TB of scenes take 46 GB, and the log 8 bytes per directory block, at most 6 GB.
