# Bug 111: an asynchronous read into a shared mapping was lost

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** A second `mmap` of the target during a slow AIO or io_uring read lost all 64 KiB, although the read and
`msync` succeeded.

**Cause.** The kernel removes pinned pages from the cache (reads-into-mappings.md). The node repairs that only if it
finds the buffer in the caller's registers.

**Fix.** `UnknownBuffers` logs writebacks and page reads. A read with an unknown buffer fails with EINTR if a page that
its process maps for writing was written back during it, and is now absent from its page table or was read again. For a
caller that cannot be inspected, any writeback during the read counts.

**Test.** `tests/regression/bug_111_read_into_mapping.py`.

**Cost.** Such a read can give EINTR although its buffer was elsewhere, for example beside an `msync`. C's stdio does
not repeat it.

**Rejected, and left open.** Storing through the address of a queue entry could corrupt memory, since the entry may be
an old one. The node does not see the pin, which leaves the short interval that bug 947 describes.

## After 0.4.0

The shared mappings of a node without `CAP_SYS_PTRACE` [are refused](host-check.md#what-a-host-that-only-gets-a-warning-refuses) on the disk server too.
