# Bug 968: a rename survived a crash without changing the directory's mtime

**Found by** an independent model tester, in the fix of bug 703's late directory time.

**Symptom.** Without reservations and with 100 ms of latency, a node was killed once a peer listed the new name. The mtime
stayed the same in 3 of 6 runs, against 0 of 5 before that fix.

**Cause.** The fix made the update of the times a transaction of its own, which commits several round trips after the entry.

**First fix.** That fix was undone. It brought bug 703 back, and the update and the commit were still two independent commands.

**Fix.** The update is a late intent of the change's own transaction, so one commit decides both and a closed journal stops both.
A holder of the times is recalled by a commit check, like a holder of a leaf. The prefetch of the times is deleted.

**Tests.** `tests/regression/bug_968_directory_time_after_crash.py`, `bug_703_late_directory_time.py` and `DirectoryTimeTest`.

**Cost.** One more round trip for each directory of a change, and two if the times are due. A publish takes 10 instead of 8.

The mutant `contents_times_recalled` survived this fix and was deleted. By reading, that recall is now redundant: a holder of the times
has marked the changed leaf too, or has aborted the transaction. The mutant is restored, with a test that removes the leaf's mark.

Three tests changed with this cost: a bound of 2.5 round trips became 3.5, a floor of 25 solo operations became 24, and the test of a change in two round
trips now requires exactly four. An attempt now ends with the reply to its commit, so the reclaimer can no longer free an orphan before that, which `FullVolumeTest` used to arrange.
