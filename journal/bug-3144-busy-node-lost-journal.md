# Bug 3144: the lost journal of a node that crashed while writing stopped all snapshots

**Found by** an independent model tester. Release 0.4.0 has it too. The fix of [bug 2430](bug-2430-lost-journal-stops-snapshots.md) covers only an idle node.

**Symptom.** A node crashes while it creates files outside a project, its journal becomes unreadable, and a peer fences it. `snapshot create` and `quota set` of the project
then give `EIO` with the journal's sector, on volumes of 64 MB and 2 GB. Files in the project can be written, and no cut is cancelled. Both commands work if the node was idle.

**Promises.** N4 (`snapshot create` waits for no dead node), and W21: the known issues say only that the names behind such a journal give `EIO`.

**Cause.** `CatalogEditor::WritePage` frees the replaced page in the same transaction. If that block's group record has an intent of the crashed node,
`FreeBlocks` cannot resolve it. The page stays where it is, so each later change of the catalog fails too.

**Fix.** After damage, `ChangeCatalog` repeats the transaction and gives the replaced blocks to a garbage inode, as other transactions that free blocks do.

**Tests.** `LostJournalCutTest.SucceedsWhileTheGroupOfTheCatalogIsUnreadable`, and the mutant `catalog_page_freed_past_damaged_group`. The case on real mounts cannot choose the node's
last records. It showed the bug in one of three runs before the fix, and in none of four after it. Another of those three never saw the node fenced, at a load average above 1,000.
