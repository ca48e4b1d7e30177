# 1529: churn mapped the whole of a thin LUN

**Found by** two independent model testers.

**Symptom.** Four nodes wrote 48 GiB, used at most 6.3 GiB, and mapped 36.5 GiB. The lab's load would have mapped 400 TB in six days.

**Cause.** Refills chose random regions, to keep nodes apart, and nothing sent UNMAP.

**Fix.** See [thin LUNs](thin-luns.md).

**Test.** `RegionReuseTest.*` for the reuse; `TrimTest.*` and `regression.1529.*` for `trim`.
