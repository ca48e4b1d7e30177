# Bug 1045: a resize of the multipath map drops a path that has returned

**Found by** an independent model tester.

**Symptom.** After `grow`, Linux deletes a path and finds it again, and the operator resizes the map as the manual says. If that path then
fails briefly, the node never tries it again. With the other path lost, `mkdir` still waited after 45 s.

**Cause.** multipathd refuses a disk that is larger than its map, so `ListMapDisks` adds such disks itself (bug 305). After the resize
the disk has the map's size and is still no member, so `UpdatePathList` erases the path at its next failure.

**Status.** Open. No fix has been tried.

**Test.** None yet. The SCSI mock replaces the code that reads sysfs, so only a guest can show it.
