# Bug 2901: a buffered overwrite lets writes into holes skip the quota

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** A program repeats: `ftruncate` by one page, overwrite the first page, write the new page. The file grows without limit (21 MB under a quota of 4 MB), and no call gives `EDQUOT`. One node, no fault, every run.
- **Promise.** A project exceeds its quota by at most 1% or one call, and a write that adds blocks gives `EDQUOT` (docs/manual/guarantees.md, Quotas).
- **Cause.** `GetBufferedGrowth` (node/operations/quota_checks.cc) counts buffered overwrites as growth, up to the number of the file's holes. That is an upper bound, but `AdmitFileWrite` subtracts it from the holes, as if they were filled already. `block_count` is then 0, and the write returns before any check. The overwrite itself is admitted with 0 blocks, because `CountHoleBlocks` finds no hole in its range.
- **Proposed fix.** Subtract only the blocks that the buffer has been admitted for. Or return early only if the committed inode has no missing blocks, so that `AdmitWrite` otherwise compares the buffered growth with the limit.
- **Test.** `tests/regression/bug_2901_overwrite_hides_hole_from_quota.py` is an expected failure, and passes with `--control`.
