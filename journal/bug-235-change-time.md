# Bug 235: a rename or chmod did not advance the change time

**Found by.** Independent model testers, in the kernel and namespace reports.

**Symptom.** A peer saw the same change time before and after the rename of a new file. After a change by a node whose
clock was ahead, so did the `chmod` or rename of a directory.

**Cause.** A new file's first `fsync` stored a time 250 ms ahead, which also served for its rename. A directory reports
the later of two times, and each advanced only past itself.

**Fix.** Every rename writes the inode, and each of a directory's two times advances past the other.

**Test.** `ChangeTimeTest`.

**Cost.** One more compare-and-write per published file, and a read per change of a directory's inode.
