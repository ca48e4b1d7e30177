# Bug 2608 and 2851: `send` shortened the path of a sparse file

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** A sparse file whose path was long and not UTF-8 was restored under a name of 98 bytes, or `receive` refused the whole
backup as out of order.

**Cause.** With `hdrcharset=BINARY`, libarchive 3.6.2 writes the ustar name to `GNU.sparse.name`, which readers prefer. The record
`path` is right.

**Fix.** `PaxWriter` corrects the record, and decodes each header before it appends it. `PaxReader` collects the bytes of each
header, and prefers `path` for such a member, so the archives of 0.4.0 are whole. `receive` checks the names against the trailer's
`plan_hash`.

Storing such a file without holes was rejected: a hole can have terabytes. Reading each finished part back would also check the
data, but would double the I/O and the hashing.

**Test.** `tests/regression/bug_2608_sparse_file_with_binary_path.py`. `ReleaseTest` in `tests/history/test_backup_series.py`
receives archives that 0.4.0 has written and refuses.

**Cost.** For 10,000 files, `send` took 1.9 to 2.3 s of CPU instead of 1.9 to 2.1 s, on a loaded machine.
