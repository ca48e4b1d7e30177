# Bug 3620: a directory in an overlay gave `ESTALE` until the next mount

**Found by** an independent model tester, who compared random calls in an overlay on the volume with one on ext4. It takes one node and no fault: `chmod` of a lower directory is enough.

**Cause.** A directory's node id belongs to its parent. A rename moves the id that the calling thread has just looked up. overlayfs renames a directory from its work directory without
a lookup, so the id kept its old parent, and the next lookup returned a new one. overlayfs answers that with `ESTALE` for as long as it caches its own dentry.

**Fix.** A rename without a known lookup looks up its source itself. Recording the reply of `mkdir` in the thread's history was the first idea, but overlayfs also renames
directories that it has looked up many names earlier.

**Sibling.** Two consecutive lookups of one file in a rename give the second a temporary node id (rename-lookups.md). overlayfs does that for two links in a layer, and failed likewise.
Its requests now get the usual id. The layers of an overlay must not be changed by a peer anyway.

**Test.** `tests/regression/bug_3620_overlay_directory_stays_stale.py` fails without the fixes. **Cost.** One lookup for each rename by overlayfs. A publish has looked up its source.
