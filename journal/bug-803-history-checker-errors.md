# 803: histories accepted errors on nodes without a fault

- **Found in** the project's own records, by an independent model tester (report `records`).
- **Cause.** The checker did not know when a descriptor had been opened. So it accepted every `ESTALE`, and every prompt `EIO` or
  failed page fault in a workload that keeps descriptors.
- **Fix.** These errors need a fault of the caller's node since the `open`. A failed page fault is recorded as `EFAULT`.
  `ESTALE` from a call with a path still passes, as does `EIO` from a call that reports any node's lost writes.
- **Test.** `test_descriptor_error_needs_a_fault_of_its_node_since_the_open`. 39 of 39 runs with faults passed.
