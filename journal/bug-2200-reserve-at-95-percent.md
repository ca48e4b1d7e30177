# Bug 2200: users could not write on a small volume that was 95% full

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** On a volume of 3 GB with 4.9% free, a user's tile got `ENOSPC`.

**Cause.** Root's reserve was 5% of any volume below 20 GB, although volumes are meant to run at 95% full.

**Fix.** It is at most 2%, which is also where `status --check` starts to warn. The larger reserve was meant to absorb buffered writes, and did not
([bug 2201](bug-2201-users-consume-the-reserve.md)).

**Test.** `RootReserveTest.UserPublishesOnAVolumeThatIs95PercentFull`.
