# Bugs 3500 and 3501: the history checker rejected two documented errors

**Found by** CI: `history.faults_on_contents` failed once under AddressSanitizer with one violation. Its log named neither the violation nor the seed, so
it is unknown whether either bug was that violation. `run_history.py` now ends with both, and with the lines of each fault.

**Reproduction.** 80 unchanged runs passed on one or two cores of an overloaded machine. Each bug then showed as "EIO on a node without a fault" in a modified copy of the workload.

| bug | modification | what happened | the manual |
| --- | --- | --- | --- |
| 3500 | ten times as many changes; 1 of 30 runs | A takeover discarded a write of `data`, whose `fsync` failed. After the fault, a `pread` through a descriptor from before it gave `EIO`. The checker took each `read_value` for a new open. | `posix.md`, errors: `EIO` from all I/O on a descriptor |
| 3501 | 0.3 s between a failed `swap_cell` and its `close`; 2 of 3 runs | Another thread's `setxattr` gave `EIO` in that gap, which the history does not record. A slow machine widens the gap. | `posix.md`, lost locks: changes fail until the descriptor is closed |

**Fix.** The workloads are unchanged.

- 3500: such a `pread` may fail if, since its descriptor's open, its node has had both a fault and a failed write of that file. The other workloads' rule requires only the fault.
- 3501: a lost lock explains `EIO` until the start of its client's next call, if the descriptor came from `open_file`. That also applies to `delegated_locks`.

**Tests.** `test_eio_of_an_old_descriptor_needs_a_fault_and_a_failed_write_since_its_open` and `test_lost_lock_explains_eio_until_its_descriptor_is_closed` fail with the
former checker, and reject each history that lacks one of the conditions. Both recorded histories now pass.
