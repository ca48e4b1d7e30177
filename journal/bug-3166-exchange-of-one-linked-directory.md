# Bug 3166: an exchange gave a false `EDQUOT` if only the leaving directory has hard links

**Found by** an independent model tester. It is the rest of [bug 3163](bug-3163-exchange-of-linked-directories.md), and release 0.4.0 has it too.

**Symptom.** A project with a limit of 4 MB has a directory whose file of 3 MiB has two links. `RENAME_EXCHANGE` with a directory from outside, whose file of
3 MiB has one link, gave `EDQUOT`.

**Promise.** Only a call that would exceed a limit fails with `EDQUOT` (docs/manual/quotas.md, Q3).

**Cause.** `Quotas::PrepareCommit` admitted the entering `moved_usage` without the linked files that leave, which are transferred after the commit.

**Fix.** That admission now allows for them (`Quotas::AddLeavingUsage`). A file that keeps a link outside the directory makes no room, because a recount can return it to the project.

**Tests.** The variant `leaving` of case 3163, and `QuotaAdmissionTest.ExchangeAllowsForTheLinkedFilesThatLeaveCompletely` with its mutant.
