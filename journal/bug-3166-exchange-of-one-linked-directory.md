# Bug 3166: an exchange gives a false `EDQUOT` if only the leaving directory has hard links

**Found by** an independent model tester. It is the rest of [bug 3163](bug-3163-exchange-of-linked-directories.md), and release 0.4.0 has it too.

**Symptom.** A project with a limit of 4 MB has a directory whose file of 3 MiB has two links. `RENAME_EXCHANGE` with a directory from outside, whose file of
3 MiB has one link, gives `EDQUOT`.

**Promise.** Only a call that would exceed a limit fails with `EDQUOT` (docs/manual/quotas.md, Q3).

**Cause.** By reading: `Quotas::PrepareCommit` admits the entering `moved_usage` without the linked files that leave, which are transferred after the commit.

**Proposed fix.** Pass the net usage of the linked files to that admission.

**Test.** Case 3166. The control has no second link.

**State:** open.
