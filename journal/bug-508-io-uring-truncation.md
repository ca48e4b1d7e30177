# Bug 508: io_uring could not shrink a file

**Found by.** An independent model tester, in the data report.

**Symptom.** `IORING_OP_FTRUNCATE` gave EBUSY.

**Cause.** A worker of io_uring shows the registers of the `io_uring_enter` that created it, so the node took the
request for the kernel's own truncation after a failed write.

**Fix.** `InspectThread` recognizes a worker by its program counter of 0, and reports no system call for it. That covers
every use of the registers.

**Test.** `tests/regression/bug_508_io_uring_truncation.py`.

**Cost.** None.
