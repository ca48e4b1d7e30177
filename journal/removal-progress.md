# Progress of tree removal

## The problem

A directory's files may be freed only a grace period after its inode has lost its link, since that inode is what every node checks. Meanwhile something
must own the directory, and in format 3 only an orphan queue can. So removal needs queue entries in order to free queue entries.
[Bug 2711](bug-2711-removed-trees-fill-the-queue.md) shows the results. The design had to stay in format 3, and to recover a queue without a free entry.

## The options

Only the last one was built. The figures of the others are estimates.

| option | for | against |
| --- | --- | --- |
| A share of the queue per depth | small | Deep levels get one entry per grace period. A chain with side branches exceeds any bound, and a full queue stays full. |
| Remove bottom-up, below linked directories | no entries for ancestors | Each transaction must lock all ancestors, or it deletes files that were renamed out of the tree. |
| Unlink a subdirectory in place, so that its parent's entry still owns it | no entries at all, and about 2 CAWs per directory | Release 0.4.0 takes such an entry for damage, so it needs format 4. **This is the way to 4,000 directories a second.** |
| **Two phases, and spills** | every state is one that 0.4.0 can continue | A spilled directory accepts changes again for a while. About 5.5 CAWs per directory remain. |

Detaching a subdirectory needs no grace period. Doing that first and depth-first leaves two kinds of trees: a stack of unexpanded ones, and expanded ones that
end without adding a tree. Only the stack can grow without a bound. Its cursors have not moved, so its trees can be linked again below a new removed directory.

## Wrong guesses

- A spill seemed to need no copy. But snapshots show a directory's `parent`, so ten covered trees leave the queue while eleven orphans enter it. A queue that is
  full of covered trees therefore first passes 21 of them to a retention list. Files in those that are newer than the snapshot stay allocated as long as it does.
- The first spill began while the reclaimer was still finding the trees of a full queue. It then waited for room, and the recovery took two lease periods.
- The first model let a tree stay unexpanded for one step after its last subdirectory. Spin found a livelock, in which each spill wrapped the previous empty
  spill directory. The code ends an expansion in the same step, and `MUTATE_EMPTY_TREE_SPILLED` keeps the counterexample.
- One deep tree with twelve side branches per level caused no spill, since idle workers empty the ancestors. The test needs 30 such chains.

## Measurements

`removal_experiment`: two nodes on the modest profile, in virtual time, with empty files. One run each, from the call until the last inode is free.

| arguments | tree | inodes | seconds | inodes/s | CAWs each |
| --- | --- | --- | --- | --- | --- |
| `100 10 1000` | z/x/y with 100 files per directory | 1,010,011 | 29 | 34,809 | 0.09 |
| `20 10 1000` | the same with 20 | 210,011 | 19 | 11,057 | 0.32 |
| `1 100000 1` | `job/output/tile` | 300,001 | 179 | 1,673 | 5.53 |
| `0 1000 1000` | only directories | 1,001,001 | 630 | 1,589 | 5.55 |
| `1 2x15` | a binary tree | 98,303 | 60 | 1,647 | 4.73 |
| `1 combx5000` | a chain with a side branch per level | 15,002 | 50 | 303 | 4.52 |
| `1 1x500` | a chain | 502 | 19 | 26 | 8.37 |

An earlier build took 42 s for 20,000 jobs, and 45 s for a chain of 5,000. So the time grows linearly.

## What stands in the way of 4,000 directories a second

A directory costs an intent for its unlink, one for its last step, and three tombstones. At 5.5 CAWs, 4,000 directories a second exceed the LUN's 20,000.
The allocation log, which holds 21 orphans, probably sets the present 1,600: [unlinks](mass-removal.md) reach the same rate. A chain takes about nine round trips
per level, and no design can take less than one.

`RemovalProgressTest.OpenBugDirectoryTakesOverFiveCompareAndWrites` is the expected failure.
