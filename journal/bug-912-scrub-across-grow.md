# Bug 912: a `scrub` that spanned a `grow` reported healthy files as damaged

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the LUN was enlarged and grown during a scrub, that listed 62 to 79 of 400 intact files.

**Cause.** It took the bound for block numbers from the device's size at its start.

**Fix.** The bound is the largest size that the region table allows. The device refuses a read beyond its end.

**Test.** `ScrubTest.AcceptsBlocksThatTheDeviceGainsMeanwhile`.

**Cost.** None.
