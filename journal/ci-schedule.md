# The order of the CI stages

`.ci/run` took 1,454 s on 32 cores, one stage after the other.

| stage | seconds | cores in use |
| --- | --- | --- |
| lint | 170 | all |
| build and tests | 135 | all, then few for the last tests |
| package | 181 | all for its build, then about one |
| SCSI guests | 282 | four |
| ASan build, tests | 200, 150 | all, then few |
| TSan build, tests | 81, 174 | all, then few |
| fuzzing | 77 | all for its build, then four |

| option | result |
| --- | --- |
| Start every stage at once | Three ctest runs would share the cores, and tests with a 2 s lease would lose it. |
| Give each stage its own cores | The package's build would take minutes on a few cores, and the ends of the ctest runs stay idle. |
| Start the longest tests first | Those are the histories, which would then run under full load throughout. |
| One sequence of tests, and one of builds and clang-tidy at the lowest priority | Chosen. |

Only the guests and the package test run beside each other. The sequence of tests adds up to about
760 s, and the stages' processor time to at most 860 s of the whole machine, so the estimate is 13 to
15 minutes. The guests' 16 tests passed in 250 s at the lowest priority on a machine with a load
average above 60. Below 16 cores the stages run one at a time.

The first real run showed that low priority is not enough. Beside the ASan build, mount tests that take
2 s took 10, and one mount timed out while connecting; the likely cause is the build's demand for new
pages, which these machines supply slowly. No build or clang-tidy overlaps a ctest run now.

That was only half of it: the same timeout came back with nothing else running. Each mount test's disk
server took over 200 MB for an empty volume, in a first wave of 32. Those tests now format 20 TB and 16 slots,
the server's reserve is a quarter of its use, and the first connection gets 15 s instead of 5.
