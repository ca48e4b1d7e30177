# Bug 1551: no expected failure on real mounts could fail CI

**Found by** a model's review of the test runners.

**Symptom.** In about 90 regression cases and three coherence cases, any violated expectation counted as the known bug,
including a new loss of data. A regression case that no longer showed its bug was skipped, and a coherence case passed.

**Cause.** A case had only the flag `is_open`.

**Fix.** A case names its wrong result with a regular expression, and both runners take their verdict from
`ExpectedFailure`. Another violation is `FAIL`. No violation is `XPASS`, which fails, unless the case is declared
intermittent: that is `NOREPRO`, which ctest lists as skipped.

| option | result |
| --- | --- |
| pytest's `xfail(strict=True, raises=...)` | It matches the type of the exception, and every violation has the same type. |
| Repeat an intermittent case until it shows | `206.asynchronous_readv` showed in 2 of 13 runs, and 1243's three variants in none, so a limit would fail at random. |
| Classify by measurement alone | Ten runs cannot exclude a rate of 1%, which in 40 cases would fail a third of all CI runs. |
| Classify by reading, and confirm by measurement | Chosen. A case is intermittent if it needs a race that it cannot force, or races a timer. |

**Measured** on Linux 7.3 beside other builds: four rounds with 16 cases at a time on 32 cores, six with 20 at a
time on four cores, and three at a load average above 100. The 42 deterministic cases gave their wrong result in 556 of
558 runs; the other two are the false lead below. Of the 19 intermittent cases, 16 showed in every run.

The sanitizer builds run no regression case. Of the coherence cases, `directory_flock` and `fallocate_reservation`
involve no race. The `OpenBug` unit tests needed no change: they run in virtual time, `EXPECT_NONFATAL_FAILURE` fails
if the expectation holds, and each allows only one wrong value.

**A false lead.** In the first round, two paused nodes resumed early, and their cases timed out. The shell that had
started the round had exited, and Linux sends `SIGHUP` and `SIGCONT` to an orphaned process group with a stopped member.
It repeated when a shell exited at the same point, and never under `setsid`.

**Limit.** The classification holds for the measured kernel. Another kernel may give `XPASS`; `313.unused_inode_is_evicted`
shows how a case depends on the version.

**Test.** `tests/regression/test_verdicts.py` checks each verdict and exit code of both runners.

**Cost.** None.
