# Bug 2752: a mount of a copy disabled the original's protection against lost locks

- **Found by** an independent model tester, on the disk server and on SCSI LUNs.
- **Symptom.** A host mounted an array's snapshot or clone beside the original. After a later restart of the original's node, the holder of a lost
  lock overwrote its successor's file. The holders of intact locks got `EIO` on the clone.
- **Cause.** A copy has the same volume key and default node name. `LoadPreviousMounts` took each list with those for a previous mount's, even that of a
  running process, and the copy's node removed it.
- **Fix.** The file's name has the LUN's id. The list of a running process counts only if the ids are equal. A list gets its name after its flock, so
  that a starting mount does not look like an ended one.
- **Rejected:** the id in the hashes. It changes with the disk server's address or the LUN's designators, and 0.4.0 wrote none, so a restart could
  miss its own list. The list of an ended mount therefore counts for every LUN of that volume.
- **Test.** `tests/regression/bug_2752_copy_removes_lock_registry.py`.
- **Cost.** A process that keeps a lock of a copy's ended mount gets `EIO` on the original's next mount too, until it closes that descriptor.
