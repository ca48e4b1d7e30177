# Bug 2808: the errors of `remove-tree` named the parent

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** The message said that an existing parent was missing, a file or a project's root.

**Cause.** `CallNode` put the directory of the ioctl before each error of the node.

**Fix.** `remove-tree` omits that prefix.

**Test.** `tests/regression/bug_2808_remove_tree_error_names_parent.py`.
