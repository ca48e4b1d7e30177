# Bug 2941: a count charges a file of an earlier format to the project that it has left

**State:** open.

**Found by** an independent model tester, by reading the code, and shown on an upgraded volume.

**Symptom.** On an upgraded volume, `project create` starts a count of a directory. A file from before the upgrade is renamed to another project before
the count reaches it. It then stays charged to the project that it has left, and not to the one that has it, until a recount of the latter.
`fsck` gives no warning. With 40 files that were moved one by one beside a count with a latency of 100 ms, the empty project kept 8 files and the other had 32.

**Promise.** The usage is exact except in the [listed cases](../docs/manual/quotas.md#inexact-usage), and `fsck` warns of an inexact one.
No directory moves here, no node fails, and no file has several links.

**Cause.** Such a file stores its project (`HasStoredProject`). `Recounter::CountSnapshot` in `node/quota/recounter.cc` finds it in the hidden snapshot, and calls
`StoreFileProject` in `node/quota/tree_count.cc`. That overwrites the live inode's `project`, although the rename has stored the right one since the cut.
`fsck` sums by the same field. By reading, a rename of the file's directory between projects has the same effect.

**Proposed fix.** Charge a file with one link and `identifies_entry` by its `parent`, as a new file is. For the others, let `StoreFileProject` check
in its transaction that the directory in which the count found the file is still in the project, and that `parent` has not changed since the cut.

**Test.** `tests/regression/bug_2941_count_takes_moved_file.py`.
