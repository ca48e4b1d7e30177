# Bug 1873: an `open` after a takeover gave `ESTALE`

- **Found by** the simulator with the real FUSE handlers, in 1 of 400 seeds. It was not reproduced on a real mount. Release 0.3.2 has the same code.
- **Symptom.** A program closed its failed descriptor of a mapped file, and opened the file again at once. That `open` gave `ESTALE`.
- **Cause.** The walk made the kernel forget the retired node id, and its next lookup got that id again from the free list. `KernelCache` still had
  the retired `CachedFile` under the same inode and node id, because a background task referred to it. So it refused the OPEN and its repetition.
- **Fix.** A retired node id is never reused.
- **Test.** `NodeIdTableTest.RetiredNodeIdIsNotReused`.
- **Cost.** One entry of the table, until the unmount, for each file that has writable pages at a takeover.
