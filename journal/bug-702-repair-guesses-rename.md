# Bug 702: `fsck --repair` of a lost journal performed a rename that had not begun

**Found by** the project's own records, as a suspicion.

**Symptom.** A node synced `t.png.tmp` and crashed, and its journal was zeroed. After the repair `t.png` held that draft,
also if a published `t.png` had existed. Both cases showed on real mounts.

**Cause.** The create stores a deferred intent for the rename. The repair committed it whenever the file was synced.

**Fix.** A rename that replaces a file first puts an intent on that file's inode. Without one, the repair now aborts the
rename, so no published file is replaced.

**Test.** `DeferredIntentToolTest.LostJournalReplacesNoFileWhoseUnlinkHasNotBegun`,
`LostJournalKeepsTheReplacementOfAFileWithAnotherLink`, and `tests/regression/bug_702_lost_journal.py`.

**Cost.** If the replaced file had another link, and a peer changed it between the rename and the crash, the repair undoes
the rename. Both files then have their previous names.

**Second fix: an unused name.** This was thought undecidable, but since bug 235 every rename puts an intent on the inode. The
repair now aborts the entry's intent if the inode's image still holds the create's value. A postdated change time marks a file
of release 0.2.0, whose rename leaves no intent, and keeps the old guess. `702.draft_keeps_its_name` fails without the fix.

**Open.** An image holds two values. After a further change, "sync, chmod" and "sync, rename, chmod" can differ only in a time,
and the repair still renames. It also does so for a file that started without the write lock. `702.draft_keeps_its_name_after_chmod` is an
expected failure. Removing the entries' deferred intents would fix it for one more CAW per publish; that was not tried.
