# Bug 918: a crash marked the unchanged source of a copy

- **Found by** an independent model tester, as a side effect of the fix of bug 107.
- **Symptom.** `cp` read a file that an idle process had open with `O_RDWR`. After a crash 6 s later, its `rename` gave `EIO`.
- **Cause.** `copy_file_range` now reads pages, which takes the write lock beside such a descriptor, and that lock does not age.
- **Fix.** The release of the handle whose page read took the lock drops the pages and releases the lock.
- **Test.** `230.copy_beside_idle_descriptor` in `tests/regression`.
- **Cost.** Other mappings of the file read their pages again. A crash during the copy still marks the file.
