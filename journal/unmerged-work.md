# Unmerged work

These commits are ancestors of main, but their changes are not in this tree. Git on main treats them as merged, so check one out, and merge
from there. None has passed a whole CI run.

| commit | contents | state |
| --- | --- | --- |
| da627200 | projects, snapshots, `remove-tree`, `snapshot diff`, `send`, `receive`, smaller listings | The last merges were not compiled. Three tests in virtual time fail, as in [thin-luns.md](thin-luns.md). |
| d1b2f9d9 | quotas, on an earlier state of that work | Its own unit tests and four mount cases pass. |
| fdf9688d | directory times that advance beside the entry | With it, the lab's load on the slow profile has a p99 of 133 to 142 ms over 60 s. |
| 7f53eb9b | fewer round trips for locks, reopens and links | It relaxes a check of lock queries, which nobody has reviewed. |
| 62614fea | a limit on background commits (bug 1905) | Unmeasured on real mounts. |
| 81e02445 | notes on the reuse of freed regions | |
| 23f723f1 | the scripts of bugs 1545 and 2061 | |
| f39e901b | unsafe switches that bound the gains of CPU changes | Never merge it. |

## CI of 77688ee9

Every stage passed except one of 3,090 tests under ThreadSanitizer: `programs_with_read_leases.ProgramTest.test_programs_wait_for_the_end_of_a_lun_outage`.
Three programs got `ETIMEDOUT` and one `EIO`, with a lease period of 4 s and a load average near 60. Six copies on 16 cores all passed afterwards, and
eight copies on 2 cores each failed a subtest, but were ended before they printed why. So a takeover after starvation of the CPU is likely, and not shown.

In the run before it, LIO's `test_preemption_waits_for_a_write_inside_the_target` got `ETIMEDOUT` once, also under load. That is not diagnosed.
