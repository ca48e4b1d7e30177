# Bug 1304: an open directory listed as empty after two racing renames

**Found by** an independent model tester.

**Symptom.** As in [bug 201](bug-201-live-directory-marked-dead.md), but through a descriptor that was open before the renames.

**Cause.** The node compared the target with the kernel's only if the kernel would repeat the call. A wait for a third node, or the outdated entry of
[bug 1303](bug-1303-unrelated-renames-wait.md), had used up that repetition.

**Fix.** The node always compares the target. If a peer has moved it, the call fails with `EBUSY`
and has no effect: after any success, the kernel would mark the live directory as removed. If a peer has removed it, the call proceeds.

**First fix.** 0.3.2 compared only a target that was open or a working directory, to spare programs that do not use it. That missed `O_PATH` descriptors, which send no request,
and [opens during the call](bug-1413-directory-opened-during-rename.md).

**Test.** `tests/regression/bug_1304_open_directory_lists_as_empty.py`. `path_descriptor_after_deferral` fails on 0.3.2.

**Cost.** `EBUSY` in that race, also for a directory that nobody uses.
