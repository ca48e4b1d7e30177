# Bug 102: an earlier lookup gave a file two kernel inodes

**Found by.** Independent model testers, in the namespace, field, kernel and review reports.

**Symptom.** After a call that sends only LOOKUP, such as a failed `O_EXCL` open, and a rename of that file, two
mappings had separate pages. `numpy.memmap` lost 100 of 200 synced rows, and a socket gave ECONNREFUSED.

**Cause.** A lookup excludes the node id of its thread's previous lookup, so that the kernel does not decide a rename
alone (rename-lookups.md). That history outlasted the system call, and the new id replaced the old one for all later
callers.

**Fix.** Nothing is excluded in a call that is known not to be a rename. Otherwise a file gets a temporary id that no
other lookup returns, and whose OPEN gives ESTALE, at which the kernel walks the path again.

**Test.** `tests/regression/bug_102_second_kernel_inode.py`.

**Cost.** A rare inspection of the caller, or a second path walk.

**Rejected, and left open.** Clearing the history at a local rename, or comparing inode ids, misses a peer's rename. The
first version of the fix knew `connect` but not `sendto`, which still gave ECONNREFUSED.
