# Tree removal

## The problem

`rm -rf` deletes 110 files/s while the lab creates 556. The targets are a return within 1 s, 50,000 files/s at 0.2 CAWs each, and under 20% on the
p99 of publishing. So the removal cannot write each inode, although any node may have cached one.

## The options

| question | options | chosen |
| --- | --- | --- |
| What stops a change of a freed file? | A tombstone costs a CAW per file. A check of all ancestors costs reads, and one damaged directory blocks everything below it. A check of the parent needs each directory to be unlinked before its files are freed. | the parent |
| Who pays for that check? | Every volume, or those that have had a removal. A cut already makes every node notice a change. | a flag and one cut |
| Who checks permissions? | A complete walk before the return takes hours. The background task lacks the caller's groups. | a walk of 400 ms, whose approvals the task reuses |
| What happens to a file that is found protected later? | It can stay in a tree without a name, or get a new name. | `lost+found` |
| Where is the work listed? | A new list, or the orphan queue, which peers already take over. | the queue |

## Measurements

`lab_load --removed-tiles 256000 --ingest-mb 0 --warmup 6 --duration 20 --interval 1`: 64 nodes on the modest profile, 256 directories.

| figure | result | target |
| --- | --- | --- |
| return | 541 ms | met |
| files leave the tree | about 90,000/s, after 5 s of grace period per level; all in 17 s | |
| their blocks become free | about 7,500 files/s | missed |
| CAWs per file | 0.03 until then, and 0.05 in the release | met |
| p99 of publishing, 16.8 ms before | 22.7 ms over 20 s: 29 and 34 ms in two seconds, at most 19 ms in the others | missed |

The release of a garbage inode is paced, and pauses for four times its duration on 64 nodes. Omitting that pause is the next step. The two slow
seconds are the first cut, and the unlinking of directories in which all nodes had just published.

## Open

A repair that rebuilds a group record can find the unchanged inodes of a removed tree in its free blocks, and list them in `lost+found`. That is
untested. [removal-progress.md](removal-progress.md) has the later design for the queue, and its Spin model.
About 40 seeds have run with removals. Quotas must count what `WriteSteps` frees, since it writes no file's inode.
