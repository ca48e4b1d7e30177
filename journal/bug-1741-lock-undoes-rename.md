# Bug 1741: a peer's lock let a repair undo a rename

**Found by** an independent model tester, in 3 of 3 runs. Release 0.3.2 has it too.

**Symptom.** A rename replaces a file that has another link. A peer takes `flock(LOCK_SH)` through that link, and the renamer's journal is then lost.
`fsck --repair` undoes the rename. Both files keep their data. With a plain read instead of the lock, the rename stays.

**Cause.** `InferDeferredOutcome` took the stamp of the replaced inode as evidence of the rename, and any transaction of a peer overwrites that.

**Options.** The repair could count the replaced file's entries and compare them with its link count, but it needs the outcome to walk the tree. The replaced inode could
record who unlinked it, which takes 12 bytes and is overwritten by the next such rename. Placing the two inodes' intents one after the other adds a round trip.

**Fix.** A rename no longer commits its entry's deferred intent if the replaced file has another link. It writes the leaf, whose ordinary intent needs no inference.
In every other replacement the link count falls to 0, which no later transaction undoes. The stamp is now evidence only for inodes of format 2.

**Test.** Both variants of `702.replacement_survives_use_of_other_link` fail without the fix. The simulator checks at each commit that a deferred intent replaces no file that keeps
a link (`WriteChecker::CheckEntryOutcomes`), and the mutant is `entry_intent_replaces_last_link`. `LostJournalKeepsTheReplacementOfAFileWithAnotherLink` built a state that only format 2 can
reach now, so it uses an inode of that format.

**Cost.** One more CAW for such a rename, in the same round trip (`DeferredIntentTest.ReplacementOfAFileWithAnotherLinkSwapsTheLeaf`). Removing the cancelled intent takes
another in the background. Other renames are unchanged.
