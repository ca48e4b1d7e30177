# Bug 1044: `grow` and `evict` fail on a mounted host that has an unregistered path

**Found by** an independent model tester.

**Symptom.** With the array at its limit on registrations, `grow` says that the device is in use on this host. `evict` waits 40 s and
says that no mounted node has finished the recovery.

**Cause.** A tool has no key and relies on the mount's registrations. `PathSet::Send` writes on any path and returns the first
reservation conflict.

**Status.** Open. No fix has been tried.

**Test.** None yet.
