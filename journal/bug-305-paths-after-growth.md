# Bug 305: after `grow`, paths that failed never returned

**Found by** an independent model tester (report `scsi`).

**Symptom.** After the LUN had grown, each path that Linux deleted and found again stayed unused. After the last, calls
waited for ever.

**Cause.** Such a disk has the new size, so multipathd keeps it out of the map, and the node listed only the map's members.

**Fix.** The node also uses the disks with the LUN's WWID that are larger than the map. This overturns the plan to require
a rescan: `grow` cannot check the other hosts, so one forgotten host would still hang. A command that starts on a map
without any member fails with "no SCSI path", so the manual gives the commands that resize it.

**Test.** `PathDiscoveryTest.test_node_uses_paths_that_return_after_growth` in `tests/lio`.

**Cost.** A node reads the WWID of each of its host's disks from sysfs once a second.
