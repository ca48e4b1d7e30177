# Bug 236: one node granted two exclusive locks on a moved directory

**Found by.** An independent model tester, in the namespace report.

**Symptom.** After a peer had moved a locked directory to another parent, `flock` through the new path succeeded.

**Cause.** The new path had a new node id, and the kernel keeps the locks of each inode apart.

**Fix.** If a directory is open under another node id, OPENDIR and `chdir` move that dentry and give ESTALE, so that the
repeated walk finds the locked inode.

**Test.** `tests/regression/bug_236_moved_directory_lock.py`.

**Cost.** That call waits for the move.

**Rejected, and left open.** If the kernel refuses the move for 20 s, because the node keeps renaming between
directories, the open still gets the second inode.
