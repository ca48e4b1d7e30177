# Bug 3824: a store beyond the end of a file appears in the hole of a later write

**Found by** an independent model tester, on Linux 7.3 and 6.12. It takes one node and no fault.

**Symptom.** A program stores at offset 100 of a mapped file of a few bytes, and calls `pwrite` at offset 9,000. The file then has the stored byte, which POSIX forbids. After an earlier `msync`, only
the mapping shows it, and only on 6.12. `ftruncate`, `fallocate`, a write into the same page and a peer's extension all give zeros.

**Cause,** by reading. A local write drops only the pages of its own range. The old last page stays, and its writeback no longer ends at the old size.

**Fix.** If the file has writable pages, a write that starts beyond its size also drops the old last page. This was tested only on Linux 7.3.

**Cost.** One more page is written back and read again, as for an append.

**Test.** `tests/regression/bug_3824_store_beyond_end_reaches_file.py`, which was an expected failure. Release 0.4.0 fails it too.
