# Bug 2901: a buffered overwrite let writes into holes skip the quota

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** A loop of `ftruncate` by one page, an overwrite and a write of the new page stored 21 MB under a quota of 4 MB.

**Cause.** `AdmitFileWrite` subtracted the buffered growth from the file's holes. That figure is an upper bound, which counts overwrites, so the write seemed to
add nothing.

**Fix.** `EstimateGrowth` subtracts only a lower bound: the buffered blocks beyond the number that could be overwrites. An append within the last buffered block
still needs no admission.

**Test.** Case 2901, and `QuotaAdmissionTest.BufferedOverwriteHidesNoHole`.
