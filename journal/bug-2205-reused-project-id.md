# Bug 2205: a deleted project's files got the quota of a new one

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** After `project delete` and the creation of an unrelated project with a limit of 1 MB, a write to a hard-linked file outside both gave `EDQUOT`.

**Cause.** A file with several links stores its project's id, and ids are reused. The enclosing project's recount replaces it, but the volume's own project is not
counted by default.

**Fix.** In that case `project delete` walks the tree and replaces the id. Like a rename it stops after 100,000 files, which the known issues say. Counting the whole
volume instead would make every later commit pay for it.

**Test.** `QuotaTest.NewProjectInheritsNoLinkedFileOfADeletedOne`.

**Later.** The walk no longer has a limit, and continues in the background. It is [not resumed](bug-3120-open-quota-bugs.md) if its node ends first.

**Interrupted deletions.** The deletion now reserves the id in the epoch record before its commit, and releases it after the walk. A new project avoids reserved ids, so files that
an interrupted walk has left are charged to no project, like the others around them. That costs two compare-and-writes per deletion, one read per creation and 32 bytes.
The tests are case 2205 and `RecountRequestTest.NewProjectInheritsNoLinkedFileAfterAnInterruptedDeletion`.

**Still open.** A directory's rename out of a project leaves an id that is in use. Resuming that walk needs a stored list of directories, which was not built. A pending
[recount](bug-2206-recount-beside-damage.md) cannot replace it, because it would make the whole volume counted.
