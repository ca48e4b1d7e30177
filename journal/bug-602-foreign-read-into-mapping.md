# 602: another mount's direct read into a mapping is lost

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** The read pins the mapped page as its buffer. `fuse_file_mmap` then removes that page from the file, without a request and despite the pin, and the data goes to the removed page. The node sees neither the read nor the `mmap`.

**Open.** Only refusing `MAP_SHARED` would prevent it. The fix of 103 adds a local `open` with read leases to the calls that remove such a page.

**Test.** `tests/regression/bug_602_foreign_read_into_mapping.py`, an expected failure.
