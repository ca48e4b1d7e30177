# Bug 1044: `grow` and `evict` fail on a mounted host that has an unregistered path

**Found by** an independent model tester.

**Symptom.** With the array at its limit on registrations, `grow` says that the device is in use on this host. `evict` waits 40 s and
says that no mounted node has finished the recovery.

**Cause.** A tool has no key and relies on the mount's registrations. `PathSet::Send` writes on any path and returns the first
reservation conflict.

**Fix.** A write or MODE SENSE without a key tries every path that is neither stalled nor in standby before it reports a conflict.

**Cost.** A host without any registration gets one conflict per path, which its kernel logs.

**Test.** `ScsiReservationsTest.ToolWritesThroughTheOnlyRegisteredPathOfItsHost`, on the mock. It was not run on a real target.
