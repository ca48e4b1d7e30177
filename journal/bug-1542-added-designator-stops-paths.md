# Bug 1542: an added designator stopped all paths

**Found by** an independent model tester, with a model of an array. No real array is known to do this.

**Symptom.** The LUN gained an EUI-64 designator beside its NAA. Every path then "led to another LUN", and calls blocked.

**Cause.** The identifier was the concatenation of all permanent designators, and had to be equal.

**Fix.** Two reports name the same LUN if one has all designators of the other (`LunIdentity::IsSameLun`).

**Rejected.** Comparing one designator, preferably NAA, fails if an NAA is added beside an EUI-64 or another NAA. Accepting any common
designator would take two clones that both keep their origin's for one LUN.

**Test.** `ScsiFilesystemTest.AddedDesignatorStopsNoPath`, which failed before the fix, and `ScsiProtocolTest.SameLunHasAllDesignatorsOfTheOther`.

**Cost.** No command. A copy that reports all of its origin's designators and one more now passes for the origin.
