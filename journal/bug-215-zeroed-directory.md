# Bug 215: a zeroed directory gave `ENOENT` and an empty listing

**Found by** an independent model tester, in the report "operator".

**Symptom.** Once a directory's block read as zeros, a node that had cached it answered `ENOENT` for its files, listed
nothing and logged nothing. A zeroed state or inode of an open file gave `ESTALE`, and `rmdir` with a zeroed bucket `ETIMEDOUT`.

**Cause.** A sector without the expected allocation id counted as a freed and reused block. File data can look like
anything, so the sector alone cannot tell the two apart.

**Fix.** That error now names its sector, and each caller looks for a pointer that still leads there: the directory's
entry under the name that the kernel knows, the state's inode, the bucket's parent, or an open handle under a confirmed
journal. Giving `EIO` for every sector without a record was rejected: a process in a removed directory would get it in plain use.

**Test.** `tests/regression/bug_215_zeroed_records.py`.

**Cost.** One lookup for a call in a directory whose block has been reused.

**Second fix.** If a peer had renamed the directory, a descriptor of it still listed nothing. Only a search of the whole tree
could tell that from a removed directory whose block was reused, so both now give `ESTALE`. The test is
`215.descriptor_of_renamed_directory_gives_an_error`. The cost is `ESTALE` in place of `ENOENT` in such a removed directory
(`removed_directory_is_empty_after_reuse`, an expected failure).
