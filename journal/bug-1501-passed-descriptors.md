# Bug 1501: a passed descriptor escaped a lost lock

- **Found by** an independent model tester, from the last line of bug 112's record.
- **Symptom.** The holder of a lost lock received a descriptor over a socket, mapped it, and overwrote its successor's synced
  data. Release 0.2.0 refused that.
- **Cause.** The node inspected each handle once, at its open or at the first page read after the loss, and kept the answer.
- **More of its kind,** found by writing the test: `pidfd_getfd`; a process that receives the holder's descriptor and uses `pwrite`,
  `ftruncate`, `fallocate`, AIO or io_uring; a daemon that the holder has started; and a mapper that receives the lost lock.
- **Fix.** Each page read repeats the inspection, and a write also has the lost locks of its descriptor's opener.
  [Writes on behalf of a holder](writes-for-lock-holders.md) has the options, the costs and the remainder.
- **Test.** `tests/regression/bug_1501_passed_descriptors.py`. 13 of its 15 cases fail without the fix.

## A forwarded descriptor, and a lock that is received after the search

- **Symptom.** A server overwrote the successor's data through a descriptor that a third process had opened and the holder had forwarded. So did a
  process that had received a lost lock, by a store to a page that another process had read.
- **Cause.** Only a handle's opener counted, and the search for holders skipped each process that it had cleared once.
- **Fix.** A process that is older than a handle has the lost locks of all who have had it. A writeback searches all processes.
- **Test.** `server_uses_descriptor_forwarded_by_holder` and `receiver_of_lost_lock_stores_to_cached_page`. All 7 cases fail without the fix.

## An inherited mapping

- **Symptom.** A process inherited a mapping, received a lost lock, stored and unmapped. The store overwrote the successor's data.
- **Fix.** The writeback [fails if a new holder may have inherited the mapping](writes-for-lock-holders.md#cases-with-a-harmless-twin).
- **Test.** `receiver_of_lost_lock_unmaps_inherited_mapping`, which fails on 0.4.0.
- **Cost.** After a lost lock is passed on, an unrelated program's next writeback can fail.
