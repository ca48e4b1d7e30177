# 602: another mount's direct read into a mapping is lost

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** The read pins the mapped page as its buffer. `fuse_file_mmap` then removes that page from the file, without a request and despite the pin, and the data goes to the removed page. The node sees neither the read nor the `mmap`.

**Failed attempt.** An `open` of a file with writable pages kept them, which saved the read. But the stores then changed the modification time
only during a later read, and `tar` failed with "file changed as we read it". It needs a fix of 709 first.

**Open.** A second `mmap` removes the page, as do an `open`, a peer's access, a local write of its range, `rename`, `link`, `SEEK_DATA` and `SEEK_HOLE`.
The node cannot prevent the first. With all three of its processes stopped, an `mmap` returned, and `mincore` showed that a clean page
was gone, on Linux 6.12 and 7.3. Any writeback makes a pinned page clean. Only refusing `MAP_SHARED`, or giving up `FOPEN_DIRECT_IO`, avoids that code.

**Test.** `tests/regression/bug_602_foreign_read_into_mapping.py`. All its cases are expected failures.
