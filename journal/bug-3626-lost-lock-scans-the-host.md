# Bug 3626: beside a lost lock, calls wait for a scan of all the host's descriptors

**State:** open, but a scan is cheaper. **Found by** an independent model tester, and in a run of the real-time tests on the same host.

**Symptom.** The host had a load average of 300, over 1,000 processes, and probably one with over 100,000 descriptors. After a takeover, page faults waited for 9 to 22 s. Ten tests of lost locks failed within four minutes,
most with `ETIMEDOUT` after 8 s. The tester's load had no stall in 30 takeovers in a PID namespace of its own.

**Cause.** `LostLockInspection::FindHolders` reads each descriptor of each process, because any of them may have received the lock's. Neither `SCM_RIGHTS`, `fork` nor `mmap` sends a request,
and `/proc` has no list of a file's descriptors. It also read the status of each process twice for itself and twice for each descendant.

**Change.** The walk to the root ends at the first process that has been inspected. The same processes are inspected in the same order. With about 880 processes and 14,000 descriptors, a first store and `msync`
took 60,000 and 72,000 read calls, against 87,000 and 84,000 before. Those numbers vary with the host's other processes. The cost of a descriptor is unchanged.

## Options for the descriptors

The times are CPU time per descriptor, from a separate program with 5,000 descriptors. None of these was built into the node.

| option | µs | verdict |
| --- | --- | --- |
| List `fd` and read `fdinfo`, as now | 11.4 | 1.1 s for 100,000 |
| One read, relative to the directory | 9.4 | too little |
| `readlink` first | 4.4 for a link alone | It excludes only sockets and pipes, and slows files. |
| `statx` first | 4.8 | It calls other filesystems. One that hangs would time the scan out, which refuses writebacks. |
| `kcmp` with the opener's descriptor | 1.9 | It needs a descriptor that is known to be the lock's. There is none after `exec 9>lock`, the opener's exit or a restart of the node. |
| Skip the processes that an earlier scan has cleared, also at a writeback | 0 | Such a process can receive the lock: bug 1501 again. |
| Skip a process that has not run since its last scan | 0 | It misses a table that `CLONE_FILES` shares, and helps neither the first scan nor beside a busy server. |
| End a scan early, and refuse | | Unrelated programs lose their stores: bug 113 again. |

Each exact option stays linear in the host's descriptors. A page fault could perhaps return before the scan's end, since the close of a descriptor sends a FLUSH. A writeback would still wait.

**Tests.** `LostLockInspectionTest.ScanTakesAFixedNumberOfReadsPerProcess` fails without the change. Case 3626 is the expected failure: it counts the node's read calls beside 900 unrelated descriptors.
