# Bug 2170: after a failed night, the manual chose a base that had no backup

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** One `send` fails. The manual's script exits with 0 on all later nights, but the series splits into two interleaved chains, and
one of them starts at a snapshot that no archive has.

**Cause.** The script took the oldest held snapshot as its base, and a failed send leaves its hold. `--verify-only` passed, because the
source has every snapshot. A full send for another purpose had the same effect.

**Fix.** The script records the base beside the archives, after the verification. An incremental send also releases the holds between its
two snapshots, which would otherwise never expire.

**Rejected.** Releasing all older holds, and keeping the script: a send to another destination would then move the base.

**Test.** `ManualTest.test_series_continues_after_a_failed_night` in `tests/history/test_backup.py`.
