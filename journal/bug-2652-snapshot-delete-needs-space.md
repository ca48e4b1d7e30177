# Bug 2652: `snapshot delete` gave `ENOSPC`

**Found by** an independent model tester of 0.4.0.

**Symptom.** On a full volume, about 720 truncations of files in a snapshot succeeded and freed nothing. From then on `snapshot delete` gave `ENOSPC`, also after a remount.
The move of a directory with hard links between projects did the same.

**Cause.** The reserves are for changes that free at least what they take. A truncation took its garbage inode from them even if a snapshot retained it, so they never refilled.
The deletion of a snapshot replaces a page of the catalog, which needs two blocks from the same reserves.

**Fix.**

1. `GetRetentionAccess` is the one rule for blocks that a snapshot will retain: only the commit of accepted writes may use a reserve. Such a truncation now gives `ENOSPC`, as the manual says.
2. A change of the catalog that finds no block frees the second copy of its page in a transaction of its own, which changes only the root record. It then writes the new page once.
   That needs no free block at all, so it also releases the volumes that 0.4.0 has left stuck. `fsck` of 0.4.0 already leaves pages with one copy, so the format is unchanged.

| option | result |
| --- | --- |
| A reserve that only the catalog may take | Not built. It is empty on the volumes that are stuck today, and a replaced page's blocks return to other groups, so holds and releases would drain it. |
| Mark the deletion in the catalog's root record | Rejected. A node of 0.4.0 would drop the mark, and show a snapshot whose blocks are freed. |
| Overwrite one copy in place | Rejected. A paused node's plain write could land later. |

**Cost.** That page has one copy until its next change, which is normally the end of the same deletion.

**Tests.** `tests/regression/bug_2652_*.py`, and `ExhaustedReservesTest` with the mutants of `full_volume.toml`.
