# Bug 3624: the deletion of a file whose writes waited for space was reported as a loss

**Found by** an independent model tester, on a full thin pool.

**Symptom.** `close` gave `ENOSPC`, and the user deleted the file, as the changelog advises. The node then logged lost writes, `syncfs` gave `EIO`, and `status --check` failed.

**Cause.** The buffer outlives the handle (bug 710), so the inode was freed, and the repeated commit failed with `ESTALE`. Each failed commit with writes counted as a loss.

**Fix.** That error is no loss for a file without a handle.

**Test.** `tests/regression/bug_3624_deleted_file_reports_lost_writes.py` fails without the fix. **Cost.** None.
