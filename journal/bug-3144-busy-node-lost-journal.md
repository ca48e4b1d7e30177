# Bug 3144: the lost journal of a node that crashed while writing stops all snapshots

**Found by** an independent model tester. **State:** open. Release 0.4.0 has it too. The fix of [bug 2430](bug-2430-lost-journal-stops-snapshots.md) covers only an idle node.

**Symptom.** A node crashes while it creates files outside a project, its journal becomes unreadable, and a peer fences it. `snapshot create` and `quota set` of the project
then give `EIO` with the journal's sector, on volumes of 64 MB and 2 GB. Files in the project can be written, and no cut is cancelled. Both commands work if the node was idle.

**Promises.** N4 (`snapshot create` waits for no dead node), and W21: the known issues say only that the names behind such a journal give `EIO`.

**Cause,** by reading and not confirmed. `CatalogEditor::WritePage` frees the replaced page in the same transaction. If that block's group record has an intent of the crashed node,
`FreeBlocks` cannot resolve it. The page stays where it is, so each later change of the catalog fails too.

**Proposed fix.** If the group is unreadable, queue the replaced page for a later free instead.

**Test.** `tests/regression/bug_3144_busy_node_lost_journal.py`. It cannot choose the node's last records, so it is marked as intermittent.
