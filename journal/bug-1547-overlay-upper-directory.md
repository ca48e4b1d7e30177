# Bug 1547: overlayfs refused an upper directory on the volume

**Found by** mounting an overlay. The kernel requires `RENAME_WHITEOUT` of a remote upper filesystem.

**Fix.** The rename's transaction creates the character device and gives it the source's name. Any user may also `mknod` a whiteout, as on Linux.

**Test.** `bug_1547_overlay_upper_directory.py` and `WhiteoutTest`.

## A trial of extending.md

This change was meant to follow that page alone. Its author had already read the operations for the ACLs, so the trial is weaker than a
newcomer's. Each step was compared with what the page says:

| the page | in fact | now |
| --- | --- | --- |
| says nothing about creating an inode | `WriteNewInode` was private to `create.cc`. A copy would easily miss the inode count and the umask. | It is in `create.h`, and the page names it. |
| "change entries through `entry_change.h`" | That header only locates them. `EntryEditor` changes them, and needs `Finish`. | The page has the sequence. |
| "recall its key" | No operation calls a recall for that. Directories need `DirectoryChange`, and a hook covers the contents. | The page says which. |
| assumes a new request | A new flag also passes the handler's other branches, here the isolation of a damaged target, which would have left no whiteout. | The page warns. |
| tests in virtual time use `ClusterFixture` | That fixture starts real mounts. They use `NodePairTest`. | corrected |
| real mounts are in `tests/posix` | A test that runs other programs is easier in `tests/regression`. | The page names both. |
