# Bug 1043: a silently remapped path damages the volume

**Found by** an independent model tester.

**Symptom.** Under load, with a lease of 6 s, one of two paths led to a blank LUN for 3 s, without a unit attention, about 15 times.
In 4 of 6 runs `fsck` then found leaked inodes and blocks, a dangling entry or an orphan with links. No acknowledged file was lost.

**Cause.** Only successful writes got an identity check, so the other LUN's zeros, miscompares and refusals counted as answers.

**Fix.** Every answer in `PathSet::Send`, also a late one, counts only after a later INQUIRY on its path, and not if any check since
the command has found another LUN. That includes a refused plain write, which a smaller or reserved LUN turned into `EIO` or a rejoin.
A read whose check has no answer fails over after 3 s.

**Test.** `ScsiRemappingTest`, and `ScsiFilesystemTest.VolumeStaysConsistentWhilePathsAreRemappedRepeatedly`. A longer run of its load
on the mock gave the tester's kinds of damage in 10 of 10 runs before the fix, and neither damage nor a failed call in 10 after it. The
tester's run on real mounts was not repeated. A single node that only created files got `EIO`, but no damage.

**Cost.** One more round trip for each read, and up to two under load. On the mock, with four paths and 1 ms per command:

| publishes of 100 KB | commands each, before | after | of which INQUIRY, before | after | time each, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| one at a time | 20.9 | 25.1 | 8.3 | 12.6 | 14.0 ms | 16.1 ms |
| 32 at a time | 16.8 | 21.7 | 4.1 | 8.5 | 3.0 ms | 5.1 ms |

A LUN without FUA also gets a MODE SENSE with each check. Nothing was measured on an array.

**Not checked.** A successful heartbeat, since two round trips of 10 s would cause a takeover; only a copy that is newer than the previous
heartbeat accepts it. A medium error, which `SlowMediumErrorIsReportedOnManyPaths` requires without a second delay. The reservation
commands that name their path. No check sees a remapping that begins and ends between two checks.

**Expected failures.** `ScsiRemappingTest.OpenBugReadAcceptsARemappingBetweenTwoIdentityChecks` and `OpenBugReadReportsTheOtherLunsMediumError`. Bug 704 has the one for
the first write.
