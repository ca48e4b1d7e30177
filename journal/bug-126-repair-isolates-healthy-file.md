# Bug 126: `repair` isolated a healthy file after an error of the journal

**Found by** an independent model tester, in the report "operator".

**Symptom.** The node's journal refused three compare-and-writes. `repair` then moved a healthy file to `lost+found`, or
rebuilt a healthy directory without its owner, mode and extended attributes. Root's `rm` and `mv` use the same test.

**Cause.** `KeepsMeetingDamage` accepted damage of any sector that its probe touched. The probes of buckets and of the
directory's state had the same fault, since they read the journals of intents.

**Fix.** An error of damage carries its sector, and only the probed block counts. Other damage fails the repair.

**Test.** `SectorSweepTest.RepairIsolatesNothingForAnErrorOfAJournal`.

**Cost.** A file whose last change a lost journal leaves undecided can no longer be isolated; it needs the offline repair.
