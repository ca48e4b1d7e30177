# Bug 3100: a usage counter that refused a write failed the change

**Found by** the simulator, in 2 of 800 seeds, while its rule for this sector was stricter than that of release 0.4.0.

**Symptom.** A medium error refused the compare-and-write on a project's usage counter. `create` gave `EIO`, although no call may fail for that sector.

**Cause.** `UsageLedger::WriteCounter` omitted a counter only if its read failed.

**Fix.** `Transaction::SetRefusalHandler` repeats the attempt after a refused intent. The ledger then omits the counter for a lease period, and requests a recount.

**Test.** `QuotaTest.CounterThatRefusesWritesFailsNoChange`.

**Cost.** None without the fault.
