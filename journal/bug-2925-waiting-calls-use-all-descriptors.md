# Bug 2925: waiting calls use all of a node's descriptors

- **State.** Open.
- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** A node's hard `RLIMIT_NOFILE` is 1,024, as after `ulimit -n 1024`. 400 threads wait in `stat` for a paused peer.
  Meanwhile a user with a supplementary group gets `EACCES` for an unrelated new file, and opening a publisher gives `EPERM`. Nothing is logged.
  Without any fault, 2 of 1,800 creates by 600 threads gave `EACCES`. systemd's default limit of 524,288 is out of reach.
- **Promises.** Permissions work as on ext4, and a paused node affects only the calls that conflict with it.
- **Cause.** `GetMaxCounterCount` bounds only `CallTracker::threads_`. A running call keeps its evicted counter, with three to five descriptors,
  and `InspectPathCall` always opens another. Each later read of `/proc` fails with `EMFILE`, so the node cannot inspect any caller.
- **Proposed fix.** Count the open counters in `PerfCallCounters`, and run a call without one at the limit.
- **Test.** `tests/regression/bug_2925_waiting_calls_use_all_descriptors.py`. It shows the bug in about 3 of 5 runs; in the others, one descriptor stays free.
