# Bug 1042: on SCSI, a medium error in sector 0 failed every mount and `evict`

**Found by** an independent model tester.

**Cause.** The check of COMPARE AND WRITE used only sector 0, and any error failed the opening of the device.

**Fix.** After a medium error it uses sector 128.

**Test.** `ScsiFilesystemTest.MountsDespiteAMediumErrorInSectorZero`. The tester's script passes.

**Cost.** None.
