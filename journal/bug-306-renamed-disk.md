# Bug 306: a disk that returned under another name was never found

**Found by** an independent model tester (report `scsi`).

**Symptom.** Without multipath, Linux deleted the disk and found it again as `sdb`. Calls waited for ever.

**Cause.** The node resolved `DEVICE` once, and its own exclusive descriptor kept the name `sda` taken.

**Fix.** When the disk is gone, the node takes one with the same WWID, and opens that exclusively. Resolving `DEVICE` again
would not have helped a mount of `/dev/sda`.

**Test.** `PathDiscoveryTest.test_node_finds_a_disk_that_returns_under_another_name` in `tests/lio`. **Cost.** None.
