# 971: an asynchronous read into a shared mapping deadlocks the node

**Found by** an independent model tester. 9daeea5 has it too.

**Symptom.** A process makes AIO reads into a shared mapping of the same mount, while a peer reads the mapped file. The
node's event loop blocks until `umount --force`.

**Cause,** from the kernel's stacks. The reply's `writev` locks each page of the buffer to mark it dirty. An invalidation holds
that lock, and waits for a writeback that only the event loop can answer.

**Open.** No fix has been tried. Another thread could send those replies while the mount has writable pages.

**Test.** `regression.971.read_beside_page_drop` is an expected failure, which showed in 4 of 4 runs. A first version, without a `pread` of the
target between the reads and with a longer lease period, showed it in 0 of 3.
