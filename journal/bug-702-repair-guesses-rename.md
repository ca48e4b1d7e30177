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

**Open.** The rename to an unused name is still guessed. It writes only the journal, so without that sector the volume is the
same whether or not it happened. Aborting it instead would undo every acknowledged publish of the last 5 s. The same holds for
an ordinary transaction that had placed its intents. Only a second write in every commit could decide them.
`702.draft_keeps_its_name` is an expected failure.
