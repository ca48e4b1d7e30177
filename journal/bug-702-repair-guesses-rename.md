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

**Limit of the third fix.** A failure of the removal or of the backup's write does not fail the change, because a file must stay usable behind a bad
sector of its directory. The repair then guesses as before (`702.chmod_beside_unwritable_leaf`). It also does so if a node of an earlier release made the change, or if the
change came in the moment between the intent's expiry and its removal.

**Rejected in format 2.** A trailing field of the inode that records the outcome passed the same kinds of case and costs no command, but it changes the format.

**Fourth fix, in format 3: the inode records the outcome.** All three fixes inferred a rename from side effects, and each
left a change that looked like one. Now the transaction that commits an entry's intent sets the flag
`has_committed_entry_intent` in the entry's inode, which it writes anyway. A transaction that does not write that inode takes
the ordinary path. The repair commits the intent only if the flag is set. If the flag is already in the value below the inode's
latest intent, the rename is certain, which also ends the cost of the first fix for a file that has changed since. The third fix is deleted.

**Tests of the fourth fix.** `702.chmod_beside_unwritable_leaf` fails on 0.3.2 and is now an ordinary case.
`DeferredIntentToolTest.LostJournalDoesNotRenameAFileWithAnotherChange` and `LostJournalKeepsAReplacementAfterBothFilesHaveChanged`
test the repair. The simulator compares the flag with the journal at each change of a journal (`WriteChecker::CheckEntryOutcomes`),
which caught the mutant `entry_outcome_recorded` in 9 of 20 seeds.

**Cost of the fourth fix.** One bit, and no command. Create, `fsync`, `chmod` and rename now change the leaf with one CAW, as a
publish without the `chmod` does (`DeferredIntentTest.ChangeOfModeAfterTheSyncKeepsTheEntrysIntent`), and peers no longer write the backup.

**What remains.** An inode that format 2 created has no flag, so the repair still infers its rename as the second fix did. After an
upgrade, that takes the loss of both the closed journal and its backup. No repair can decide that case: "sync, chmod" and "sync, rename, chmod" then
leave images that differ only in a time. [Bug 1741](bug-1741-lock-undoes-rename.md) ended the undoing of a rename whose replaced file has another link.

**Fifth fix: no guess after another change.** If the inode of format 2 shows any change but one of its change time, the repair renames nothing. It reports the file,
and moves it to `lost+found` (`DeferredIntentToolTest.LostJournalGuessesNoNameForAChangedFileOfFormat2`). A change of the change time alone, as by a link and an unlink,
still counts as the rename, because every published file looks like that.

**Sixth fix, and a correction.** A link and an unlink were already caught, because the value below the intent has two links (`LostJournalGuessesNoNameAfterALinkAndAnUnlinkInFormat2`).
A lock was not: it changes no field that the fifth fix compared. A rename sets the change time, so an inode whose two times are equal now goes to `lost+found` too
(`LostJournalGuessesNoNameForALockedFileOfFormat2`).

**Why the rest has no fix.** After a `chmod` to the same mode, the leaf and the inode have the same fields as after the rename; only the lost journal differed
(`OpenBugChmodToTheSameModeCountsAsARenameInFormat2` and `LostJournalKeepsTheRenameOfAFileOfFormat2` build the same sectors). A repair must treat both alike. A committed intent stays in its
leaf until the next change, so refusing the guess would take the last published file of each such leaf from its confirmed name.
