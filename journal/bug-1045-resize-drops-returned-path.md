# Bug 1045: a resize of the multipath map drops a path that has returned

**Found by** an independent model tester.

**Symptom.** After `grow`, Linux deletes a path and finds it again, and the operator resizes the map as the manual says. If that path then
fails briefly, the node never tries it again. With the other path lost, `mkdir` still waited after 45 s.

**Cause.** multipathd refuses a disk that is larger than its map, so `ListMapDisks` adds such disks itself (bug 305). After the resize
the disk has the map's size and is still no member, so `UpdatePathList` erases the path at its next failure.

**Fix.** A disk that was listed for its size stays listed until Linux deletes it or it becomes a member. Listing every disk of the LUN
would also use the paths that an operator has removed from the map.

**Test.** `MapDisksTest.RefusedDiskStaysListedAfterTheMapIsResized`, on a copy of the files in sysfs.

**Cost.** None.
