# 103: sparse copies took a mapping's stores for holes

**Found by** three independent model testers (reports "operator", "data" and "field").

**Symptom.** A program stored into a hole through a mapping and kept it. On the same node, `cp`, `tar -S` and `mv` to another filesystem copied zeros and exited with 0.

**Cause.** `SEEK_DATA` and `st_blocks` came from the node's extents, which lack the kernel's dirty pages. With a read lease, `keep_cache` also let those pages
survive the copier's open.

**Fix.** `keep_cache` is deleted. LSEEK writes the pages back first, and a file with writable pages has a full `st_blocks`.

**Test.** `tests/regression/bug_103_sparse_copy_of_mapping.py`; all five cases fail on 9daeea5. `EveryOpenDropsThePages` replaces
`OpenKeepsPagesUnlessItLetsThemBecomeDirty`, which required `keep_cache`.

**Cost,** not measured. Every open drops the file's cached pages.
