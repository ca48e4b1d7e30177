# Bug 3161: `remove-tree` gives a quota the room of hard-linked files twice

**Found by** an independent model tester. The case does not fail on release 0.4.0, although `fsck` has shown a negative usage there after similar removals.

**Symptom.** A project with a limit of 8 MiB has a file of 4 MiB, and a tree with 4 MiB of files that have two links each. After `remove-tree`, a writer that
retries after `EDQUOT` adds 8 MiB. The project ends at 12 MiB.

**Promise.** Q1: a project exceeds its quota by at most 1%, or by one call per writing thread.

**Cause.** By reading: the recount after the call omits the tree. Its linked files still store their project, so the remover's last unlink of each subtracts it
again. `UsagePlan::CheckStoredProject` requests another recount, but the limit applies to the low usage until that ends, which takes long in a large project.

**Proposed fix.** Subtract nothing for a stored project in a transaction of the remover. The requested recount then lowers a usage that is too high.

**Test.** Case 3161. The control has no second links.

**Fix.** The remover's unlink of a file's last link subtracts nothing, as in 0.4.0. The requested recount omits the file.
