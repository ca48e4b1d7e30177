# Bug 1144: `repair` of `lost+found` made its files unreadable

**Found by** an independent model tester.

**Symptom.** With the sector of its times unreadable, the repair failed with `EINVAL` every time. Of 200 files, at most 4 stayed readable.

**Cause.** The directory could be listed, so the repair created the successor inside it. The rebuild sealed leaves until it had to move the successor into itself.

**Fix.** The inode under repair is never chosen as `lost+found`, so the successor starts in `lost+found.1`.

**Test.** `tests/regression/bug_1144_repair_of_lost_and_found.py`.
