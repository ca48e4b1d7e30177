# Bug 2859: a failed guard check was retried for ever

**Found by** an independent model's review of 0.4.0 against the SCSI standards and Linux.

**Symptom.** One sector permanently answered ABORTED COMMAND 10/01. A read gave `ETIMEDOUT`, `scrub` never ended, `restore` could not replace the file, and no log had the sense code.

**Cause.** `ClassifySense` took every ABORTED COMMAND for an unknown outcome, which is repeated, and never reaches `SectorErrorDetector`.

**Fix.** ASC 10h is a rejection. A bad link causes it too, so it counts as damage only by the rule for INTERNAL TARGET FAILURE: it lasts for the command's timeout while other sectors work.

**Tests.** `ScsiSectorErrorTest.LastingProtectionErrorIsDamage` and `ProtectionErrorOfTheJournalEndsTheCall`. The state `GuardCheckFailed` of `ScsiLunStateTest` shows that
the same answer for all sectors still loses nothing.
