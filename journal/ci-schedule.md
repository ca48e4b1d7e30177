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

## Processor time

The order does not help on 2 cores, where the limit of 90 minutes is 180 CPU-minutes. The figures
below are user plus system time on the 32-core virtual machine at load averages of 30 to 60, one run
each, and repeat only to about 15%. The sample is every 24th source file, 12 of 281.

No file dominates the normal build: the mean is 7 s and the largest 22 s. With `-ftime-trace`, the
sample spends 38% parsing headers, about 20% instantiating templates and 40% in the back end. Nearly
every file repeats that work for the same library code.

| option | on the sample | result |
| --- | --- | --- |
| none | 89 s; 146 s with ASan and UBSan; 167 s in clang-tidy 19 | |
| `-O1` | 97 s; 135 s with ASan and UBSan | Within the noise. |
| `-O0` with ASan and UBSan | 85 s | Not chosen: it tests other code than is shipped, and would slow the tests. |
| One precompiled header of all libraries | 49 s to 35 s on its 8 files from `src/` | Not chosen: the back end remains, and clang-tidy would walk the whole header. |
| clang-tidy 22 | 62 s | Chosen. Version 19 runs every matcher over the system headers and then discards the findings. |
| One translation unit per directory | see below | Chosen for the three sanitizer builds. |
| ccache between the first build and the package test's clone | 4 of 4 objects hit | Chosen. |

The first guess, that asio, nlohmann-json and CLI11 leak through common headers, was wrong: few
headers include them, and the files that do are less than twice the mean.

clang-tidy 22 has every check of version 19 and 18 more, of which four are disabled in `.clang-tidy`.
On a file and a header with 25 injected findings, both versions report the same 25.

Combining files needed about 30 renames, nearly all in `admin`, `cli` and `fsck`. Its cost is that two
files of a directory cannot have the same file-local name, which only a sanitizer build reports; one
such pair was added within the first hour. The normal build keeps one unit per file, because it is the
one that is shipped and rebuilt incrementally, and because the mutation tests replace single objects.

| stage | CPU-minutes before | after |
| --- | --- | --- |
| normal build | 33 | the same |
| package's build | about 20, from the first build's log | cache hits |
| ASan build | about 54, from the sample | 25; it was 33 with `admin`, `cli` and `fsck` still separate |
| TSan build | not measured | 15 |
| fuzzers' build | not measured | 12 |
| clang-tidy | about 65, from the sample | 27 |
| tests | 7 | the same |
| TSan tests | 36 | the same |

**A whole run on 2 cores has not been timed, and may still exceed 90 minutes.** The builds and
clang-tidy now add up to about 55 minutes of 2 cores. `taskset -c 22,23 make test` passed its
944 tests in 8 minutes, on cores that other work also used. With TSan the tests' durations add up to
58 minutes under this load, and `ctest` would run two at a time. The largest parts are the 500
simulator seeds (10 minutes) and the crash points (4), whose nodes share one thread. Leaving them out
there would be the next step, but it removes tests from a run.
