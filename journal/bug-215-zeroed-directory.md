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

**Open.** If a peer has renamed the directory since this node's last lookup, a descriptor of it still gives `ENOENT` and an empty
listing: its entry could be anywhere. A path gives `EIO`. `215.descriptor_of_renamed_directory_gives_eio` is an expected failure.
