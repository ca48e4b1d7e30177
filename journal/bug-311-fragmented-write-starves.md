# Bug 311: on fragmented space, large writes starved beside a logger

**Found by** an independent model tester (report `space`).

**Symptom.** With three free blocks per group, 1 MiB writes gave `ETIMEDOUT` while another thread appended short lines.

**Cause.** A write was staged only once an idle pool had failed to hold it, and the logger always had a reservation.

**Fix.** A write is also staged if it has waited a heartbeat interval, and half of the pool's records could not hold it
with the best group found. The report proposed to stage after any round of commits that frees no record. That would also
stage writes that only wait for slow commits, and add load to an overloaded LUN.

**Test.** `FragmentedBusyPoolTest`.

**Cost.** None measured. Such a write waits at least 1 s before it is staged.
