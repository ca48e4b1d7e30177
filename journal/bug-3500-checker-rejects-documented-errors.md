# Bugs 3500 to 3502: the history checker rejected three documented errors

**Found by** CI: `history.faults_on_contents` failed once under AddressSanitizer with one violation. Its log named neither the violation nor the seed, so
it is unknown whether one of these bugs was that violation. `run_history.py` now ends with both, and with the lines of each fault.

**Reproduction.** About 130 unchanged runs passed, 49 of them under AddressSanitizer, on one or two cores of an overloaded machine. Each bug then showed as "EIO on a node without a fault" in a modified copy of the workload.

| bug | modification | what happened | the manual |
| --- | --- | --- | --- |
| 3500 | ten times as many changes; 1 of 30 runs | A takeover discarded a write of `data`, whose `fsync` failed. After the fault, a `pread` through a descriptor from before it gave `EIO`. The checker took each `read_value` for a new open. | `posix.md`, errors: `EIO` from all I/O on a descriptor |
| 3501 | 0.3 s between a failed `swap_cell` and its `close`; 2 of 3 runs | Another thread's `setxattr` gave `EIO` in that gap, which the history does not record. A slow machine widens the gap. | `posix.md`, lost locks: changes fail until the descriptor is closed |
| 3502 | only the `name` register, and 0.3 s between its `open` and `close`; 1 of about 6 runs | A node was taken over with the write lock of a file that it had just created. A peer's `rename` of that file gave `EIO`. The checker exempted only the other workloads' renames. | `corner-cases.md`, lost writes: an intact file can have the mark |

**Fix.** The workloads are unchanged.

- 3500: such a `pread` may fail if, since its descriptor's open, its node has had both a fault and a failed write of that file. The other workloads' rule requires only the fault.
- 3501: a lost lock explains `EIO` until the start of its client's next call, if the descriptor came from `open_file`. That also applies to `delegated_locks`.
- 3502: that `rename` may fail if the file may be from an `open` whose node has had a fault since.

**Tests.** `test_eio_of_an_old_descriptor_needs_a_fault_and_a_failed_write_since_its_open` and `test_lost_lock_explains_eio_until_its_descriptor_is_closed` fail with the
former checker, and reject each history that lacks one of the conditions. `test_eio_of_a_rename_needs_a_fault_of_the_node_that_created_its_file` does the same for 3502.
The recorded histories now pass.

**The false mark** is [fixed](bug-3502-empty-file-is-marked.md), and the rule for it now requires a fault before the `close` has returned.

**No wrong answer showed.** Neither did a further violation, in about 100 runs with ten times as many changes, and 45 with random pauses of up to 0.8 s of any process.
