# Bug 1304: an open directory listed as empty after two racing renames

**Found by** an independent model tester.

**Symptom.** As in [bug 201](bug-201-live-directory-marked-dead.md), but through a descriptor that was open before the renames.

**Cause.** The node compared the target with the kernel's only if the kernel would repeat the call. A wait for a third node, or the outdated entry of
[bug 1303](bug-1303-unrelated-renames-wait.md), had used up that repetition.

**Fix.** The node also compares a target that is open, or watched as a working directory. If a peer has moved it, the call fails with `EBUSY`
and has no effect: after any success, the kernel would mark the live directory as removed. If a peer has removed it, the call proceeds.

**Still open** for `O_PATH` descriptors, of which the node learns nothing, and by reading for the renames of hidden callers, whose target it does not know.
Refusing every such race would fail programs that do not use the moved directory.

**Test.** `tests/regression/bug_1304_open_directory_lists_as_empty.py`, with an expected failure for `O_PATH`.

**Cost.** `EBUSY` in that race, which POSIX allows for a directory in use.
