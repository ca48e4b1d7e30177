# Bug 2654: on a full volume, hard links stopped `remove-tree`

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** A directory had hard links that a snapshot contained, and a newer file that filled the volume. After `remove-tree`, that file was not freed.

**Cause.** The unlink of a link that is not the last needs a copy. Its `ENOSPC` ended the step, and the next attempt started at the same entry.

**Fix.** `RemovedDirectoryEditor::RemoveEntries` skips an entry after `ENOSPC` or damage, also in a move to `lost+found`. The remover then unlinks each other
file of the directory, and repeats the rest later. A batch of directories that fails for either reason is repeated one directory at a time.

**Test.** `bug_2654_hard_link_stops_tree_removal.py` and `RemoveTreeTest.LinksThatNeedACopyKeepNoOtherFileOnAFullVolume`.

**Cost.** The files of such a directory take a transaction per ten, instead of none.
