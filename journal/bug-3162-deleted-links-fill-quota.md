# Bug 3162: a deleted link keeps its file charged to a project with a quota

**Found by** an independent model tester. It came with the fix of bug 2655: release 0.4.0 passes the case.

**Symptom.** A file with two links outside a project gets a third inside it, which is then deleted, as by `cp -al` and `rm -r`. The empty project reports the
file's size, and writes give `EDQUOT`. No recount starts. `project recount` corrects the usage.

**Promise.** Q8 and Q13: the usage is exact, and a file counts in a project that has a link to it.

**Cause.** By reading: `ChooseStoredProject` moves the charge with a link into a project with a quota. An unlink that leaves two links keeps the stored project,
and `UsagePlan::CheckStoredProject` requests no recount for it. [Bug 3121](bug-3120-open-quota-bugs.md) describes the state after a recount.

**Proposed fix.** Request the stored project's recount when one of its links is removed and two or more remain.

**Test.** Case 3162. In the control the file has one link outside.

**Fix.** An unlink that leaves two or more links of a file that is charged to a project with a quota requests that project's recount. Without a link there, the file then counts in no project, which is bug 3121. The cost is a recount after such deletions.
