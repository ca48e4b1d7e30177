# Bug 1051: `sendfile` returned zeros for appended records

**Found by** an independent model tester. Nine clients on three nodes appended to a log and read it with `sendfile`, without a fault.

## First cause: `RWF_APPEND` without `O_APPEND`

All 18 corrupt reads in two of the tester's histories began at such an append on the reader's node. The node moved the data to the end of the
file, but `KernelCache` took the request for a write at the kernel's outdated offset. It dropped the wrong pages, admitted reads of the real
last page and left the kernel's size wrong. The zeros stayed until the next drop.

**Fix:** a write whose offset may be the kernel's size has the kind `kPossibleAppend`, and the cache treats it as an append.

**Test:** `1051.append_after_peer_change`. Both variants failed before the fix.

**Cost:** page reads of a file wait for any local write at its end. Not measured.

## Second cause: a lookup raised the size

After that fix, the tester's load had 1 corrupt read in 45 s, and the old binary had 8. It began at a peer's record. A reply to LOOKUP or
GETATTR contains the upper bound of the kernel's size, which is ahead of the kernel while a size update or `write` is running. The caller's
thread then adopts the size, waits for the last page's lock and zeroes the page from that size on, although it may by then hold a later append.

**Fix:** in that interval, the node makes the kernel discard the reply's attributes. Two runs of 120 s then had no corrupt
read in 60,581 calls.

**Test:** `1051.lookup_between_parts_of_append` failed before the fix: the lookup blocked in `truncate_inode_pages_range`. An attempt to
show the zeros in that test failed, because the append did not reach the page first. So this cause of the one corrupt read is inferred from its timing.

Bug 1016 has the fix that replaced this one, with its cost and what remains.

## Other suspicions

- Results that ended inside a record were complete. The client requested the size from `fstat` plus 200,000 bytes, and the file grew by more during the
  call. All 18 such results in those histories end 200,000 bytes after a record boundary.
- The tester suspected `filemap_splice_read`, which takes its page references before it reads the size. A thread that is preempted in between could
  combine an old page with a new size. Four readers on one CPU beside local or peer appends did not show that in 10 s, on a kernel with `preempt=none`.
  Nor did they in an emulated Linux 6.12 guest booted with `preempt=full`. That race remains possible in theory.
