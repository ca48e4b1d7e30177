# Bug 115: an array reset lost synced files on a LUN without FUA

**Found by** an independent model tester (report `scsi`).

**Symptom.** On an array with a volatile write cache and no FUA, one reset lost synced and renamed files and left damage
for `fsck`. `probe` passed the LUN.

**Cause.** Each command was followed by SYNCHRONIZE CACHE, which counted unless a unit attention came between the two.
Linux's ALUA handler consumes the unit attention of a reset and repeats the command, and another thread's command can
receive it later than the GOOD arrives.

**Fix.** Such a LUN fails the durability check, so `probe`, `mount` and every tool that writes refuse it. Tools that only
read warn. `Path::SendAndSynchronize` is deleted. Waiting for the path's other commands would have fixed only the second
case: user space cannot see a unit attention that the kernel has consumed. This reverses scsi-write-caches.md.

**Tests.** `ScsiDurabilityTest.VolatileCacheWithoutFuaOpensOnlyForReading`,
`RegistrationRefusesAVolatileCacheThatAReservationHid`, and on istgt
`test_write_cache_without_fua_is_refused_by_every_writer`. The tests of the deleted mode went with it. Disabling istgt's
cache for the other tests failed at first, because it sets WCE regardless. The preloaded library now clears that bit.

**Cost.** Before upgrading, the operator of such an array must disable the cache or have it reported as non-volatile.
istgt can do neither, and is no longer usable.
