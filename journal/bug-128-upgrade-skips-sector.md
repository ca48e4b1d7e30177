# Bug 128: `upgrade` exited with 0 without a sector that it needs

**Found by** an independent model tester, in the report "operator".

**Symptom.** A sector was unreadable during `upgrade`, and worked afterwards. With sector 106 the root could never change.
With sector 0 the previous release's `fsck --repair` accepted the volume and removed all names. With sector 128, a later
repair of sector 0 restored format 1, and no release mounted.

**Cause.** `upgrade` skipped any refused sector, and a second run saw the current version and did nothing.

**Fix.** A refused superblock, root record or mirror fails the upgrade, normally before the format changes. For volumes
that were upgraded earlier, the tools prefer a newer second copy to sector 128, and `fsck` refuses a superblock that is
older than the volume record. A journal that could not be read for its backup is now listed as skipped.

**Test.** `UpgradeTest.SkipsNoSuperblockAndNoRecordOfTheRoot` and `RepairRestoresNoSuperblockOfThePreviousFormat`. Two
existing tests required the skipping of these sectors; they now require the refusal, and an unchanged format.

**Cost.** If such a sector is lost for good, the operator must overwrite and repair it before the upgrade.
