# Bug 1530: four conda environments of 100 files took 145 s

**Found by** an independent model tester.

**Cause.** micromamba makes a dozen calls by path for each file, and each component of a path read the LUN. Each `link` also walked its paths twice.

**Fix.** [Path walks](path-walks.md), and [a shorter `link`](real-programs.md#after-the-path-walks). One environment takes 4.6 s instead of 31.7 s, and 4,600 commands
instead of 56,000.

**Test.** `RequestPredictionTest.LinkChecksItsSourceAfterBothPaths`. `bench/programs --only=conda` measures it.
