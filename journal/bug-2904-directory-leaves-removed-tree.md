# Bug 2904: a directory that leaves a removed tree is charged to no project

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** After `remove-tree p/tree`, a program with a descriptor of `p/tree/job`, or that working directory, renames `output` to `p/output`. The files stay, but `used_bytes` is 0 until the next recount. No call can give `EDQUOT` for them, so by the code a user can repeat this without limit. One node, no fault, every run.
- **Promise.** A rename into a project is checked against its quota, and moves the directory's usage (docs/manual/quotas.md). A file that is renamed out of a removed tree stays intact.
- **Cause.** The recount after the removal omits the tree. `DirectoryTransfers::AddMove` (node/operations/quota_checks.cc) returns early if the source has no project, so it neither adds nor admits the directory's usage. It also makes no cut, so nodes can keep the old ancestors.
- **Proposed fix.** If only the target has a project, count the directory, add its usage to the target, and make the cut.
- **Test.** `tests/regression/bug_2904_directory_leaves_removed_tree.py` is an expected failure, and passes with `--control`.
