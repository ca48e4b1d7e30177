# 602: another mount's direct read into a mapping is lost

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** The read pins the mapped page as its buffer. `fuse_file_mmap` then removes that page from the file, without a request and despite the pin, and the data goes to the removed page. The node sees neither the read nor the `mmap`.

**Fix.** Partial. An `open` of a file with writable pages keeps them. This undoes what the fix of 103 had added, and also covers mounts without read leases.

**Open.** A second `mmap` still removes the page, as do a peer's access, a local write of its range, `rename`, `link`, `SEEK_DATA` and `SEEK_HOLE`.
The node cannot prevent the first. With all three of its processes stopped, an `mmap` returned, and `mincore` showed that a clean page
was gone, on Linux 6.12 and 7.3. Any writeback makes a pinned page clean. Only refusing `MAP_SHARED`, or giving up `FOPEN_DIRECT_IO`, avoids that code.

**Test.** `tests/regression/bug_602_foreign_read_into_mapping.py`. `read_beside_open` fails on 653f0d1, and `read_beside_second_mapping` is an expected failure.
