# 103: sparse copies took a mapping's stores for holes

**Found by** three independent model testers (reports "operator", "data" and "field").

**Symptom.** A program stored into a hole through a mapping and kept it. On the same node, `cp`, `tar -S` and `mv` to another filesystem copied zeros and exited with 0.

**Cause.** `SEEK_DATA` and `st_blocks` came from the node's extents, which lack the kernel's dirty pages. With a read lease, `keep_cache` also let those pages
survive the copier's open.

**Fix.** `keep_cache` is deleted. LSEEK and GETATTR write the pages back first. Reporting a full `st_blocks` for a file with writable pages was rejected, because
the modification time has the same defect (709).

**Test.** `tests/regression/bug_103_sparse_copy_of_mapping.py`; all five cases fail on 9daeea5. `EveryOpenDropsThePages` replaces
`OpenKeepsPagesUnlessItLetsThemBecomeDirty`, which required `keep_cache`.

**Cost,** not measured. Every open drops the file's cached pages, and so does a `stat` if the file is open with `O_RDWR` and has pages.
