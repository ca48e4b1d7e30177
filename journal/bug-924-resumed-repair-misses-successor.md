# Bug 924: a repeated `repair` omitted the entries that it had moved

**Found by** an independent model tester who reviewed the fix of bug 406.

**Symptom.** After an interrupted `repair` and `chmod 750 lost+found`, the second `repair` exited with 0, and left about
300 of 400 healthy files in `lost+found/rebuilding-N`. `fsck --repair` did likewise.

**Cause.** Since that fix, both skipped a `lost+found` that is not private, and so did not find the successor.

**Fix.** The online repair looks for the successor under every name of `lost+found`. If that directory is not private, it
fails with `EPERM` and logs the path. The offline repair moves nothing into it, and so only requires that no other user can write there.

**Test.** `SectorSweepTest.ChangedModeOfLostAndFoundHidesNoInterruptedRebuild`.

**Cost.** Up to 32 lookups per rebuild.
