# Showing that the tests bite

## Problem

Thousands of seeds passed, but a passing simulator says nothing about a rule whose race it never
produces or whose violation its checker does not see. The only direct evidence is to remove a rule and
watch a test fail.

## Options

| option | verdict |
| --- | --- |
| Switches in the product code | Rejected: 44 ways to turn safety off would ship in the binary. |
| A generic tool that flips every operator | Rejected by reasoning: thousands of mutants at up to a minute each, most of them about speed or error text. |
| Patch files | Rejected: they fail when a nearby line changes, and apply with fuzz where they should fail. |
| Exact substitutions, on a copy of the tree per job | Each copy needs a first full build, about 5 minutes on 6 busy cores. |
| Exact substitutions, on a copy of the changed file only | Chosen. One object is compiled and linked ahead of the finished library, so all jobs share one build. It cannot change a header, which no rule has needed. |

`make test` checks that each old text occurs exactly once. `make test-mutation` took 3 min 15 s with
3 jobs (8 CPU minutes) on a 32-core virtual machine at a load of 60 to 120, so at first it was not part of CI.
A mutant that times out is an error of the run, not a catch.

## Result

The first run, with the existing scenarios and seeds 0 to 499, caught 39 of 44.

| rule | first run | why | scripted test in `SafetyRuleTest` |
| --- | --- | --- | --- |
| `drain_is_local` | survived | A simulated node name never moves to another machine. | `DrainOnAnotherMachine…` |
| `superseded_intent` | survived | It needs a lost reply, a peer's abort, an overwrite, a later commit and a slow reader, all on one record. | `JournalReadAfter…` |
| `reread_with_cached_journal` | survived | The same, and another task of the reader must cache the journal meanwhile. | `JournalCachedDuring…` |
| `validate_guess` | survived | The simulated clients are all root, so a stale parent inode changes no result. | `CachedParentDoesNot…` |
| `observed_time` | survived | The history check ignores times. | `ChangeAfterAStat…` |
| `reread_intent` | seed 333 | | `JournalReadAfter…` |
| `ancestor_locks` | seed 367 | | `CrossingMovesFrom…` |
| `heartbeat_round` | seed 396 | | `OrphanWaitsFor…` |
| `confirm_lock` | seed 454 | | `HolderOfAVoidLock…` |

Any change of timing renumbers the seeds, so the four late catches got scripted tests too. The second
run caught all 44: 34 by a scenario and 10 by a seed, the latest being seed 72.

Wrong guess: the field test of two crossing directory moves was expected to cover the ancestor locks.
It passes without them, because both of its moves take their source from one directory and conflict
there.

Some catches are indirect. Without `suspicion_period` nothing unsafe happens, only a needless takeover,
and `resend_unknown_swap` first shows as an eviction. The first failure is all that the check prints.

## Fuzzing

Random bytes never pass a checksum, so the volume fuzzer edits fields of a real crashed volume and
repairs the checksums, up through the pointers of extent trees. Under ASan, UBSan and coverage it
runs only 8 inputs a second, since each is a mount, two recoveries, a walk, a check and a repair. The
same target with random inputs on the ordinary build ran about 200 a second, and that found the crash.

| finding | how | fix |
| --- | --- | --- |
| An oversized body left no room for an intent and aborted the node. | Once in 160,000 random inputs. | `EIO` |
| Buckets that point to their own block made a listing grow eightfold per level. | By reading, after asking which damage four small edits cannot make. A test confirmed it. | `EIO` when a pass meets a block twice |

Both are in `tests/fuzz/wrong_contents_test.cc`.

With both fixed, 150 s of `make test-fuzz` found nothing in 340,988 inputs to the decoders, 38,324 to
the client, 15,284 to the server and 670 volumes. That is a short campaign, above all for the volumes.

## The real programs and the SCSI guests

The simulator's mutants never reach the FUSE layer or the SCSI back end, so nothing showed that the
tests of those can fail. `make test-system-mutation` links the real binary with one defect from
`system_tests.toml` and runs the one test that should find it, after running that test unchanged.

The first run caught 5 of the 6 defects for the programs. The survivor moved every read to the start
of its block, and fio passed. Wrong guesses: that fio's reads were all aligned (353 of 393 were not),
and that its headers omit the offset. `strace` showed that fio never opened a file on the mount. It
resolves `--filename` when it parses it, so the `--directory` after it had no effect, and the test
had only ever verified the local disk. With absolute file names it passes on the mounts and catches
the defect.

All 11 defects are now caught, 5 of them in the guests. The whole check takes about 12 minutes.

After the workload had changed, a third run caught 49 of 50 in 10.5 CPU minutes. `window_owner` had
been caught only by a seed, and survived. It got a scripted test, and so did the two latest catches,
`drain_before_release` (seed 183) and `flush_before_rename` (seed 76). All three are now caught by
those tests.

## Running it in CI

Checking only that substitutions apply missed one that no longer compiled. The program now contains all of
the node's simulated tests, and a search through them is too slow for CI: one run was stopped after 30 CPU
minutes. Each mutant therefore names a test that catches it, which `--update-tables` records. The search
runs only if that test passes or is gone, so a renumbered seed costs time and does not fail the run.

The first version gave up on a mutant when the search reached a test that also failed without it. Two such
tests hid the verdicts of 26 of 66 mutants. The search now skips them, and accepts only a test that, run
alone, fails with the mutant and passes without it.
