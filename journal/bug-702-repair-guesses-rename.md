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

**Third fix: a file that was changed again.** An image holds two values, so "sync, chmod" and "sync, rename, chmod" could differ only
in a time, and the repair still renamed. It also did so for a file that started without the write lock, and for one whose modification
time was set into the past. Now no such change happens while the journal alone decides the intent. The creator first removes the intent from
its leaf. A peer has only the inode, but its lookup has aborted the intent, so it first copies the creator's journal to the backup.
`702.draft_keeps_its_name_after_chmod`, `702.empty_draft_without_lock_keeps_its_name` and the five variants of
`702.changed_draft_keeps_its_name` fail without the fix.

**Cost of the third fix.** Create, write, `fsync` and rename send the same commands as before, also with an `fchmod` right before the
`fsync`. A program that changes the file between its first commit and its rename pays two more CAWs: the removal, and an intent on the leaf.
A peer that changes a file while its creator's journal lists an aborted deferred intent reads the backup, and writes it if it is older.
These counts follow from the code, and were not benchmarked.

**Limit.** A failure of the removal or of the backup's write does not fail the change, because a file must stay usable behind a bad
sector of its directory. The repair then guesses as before (`702.chmod_beside_unwritable_leaf`, an expected failure). It also does so if a node of an earlier release made the change, or if the
change came in the moment between the intent's expiry and its removal.

**Rejected.** A trailing field of the inode that records the outcome passed the same kinds of case and costs no command, but it changes the format.
