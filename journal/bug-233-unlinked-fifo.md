# Bug 233: an open, unlinked FIFO gave ESTALE

**Found by.** Independent model testers, in the namespace and space reports.

**Symptom.** 5 s after `mkfifo p; exec 3<>p; rm p`, `fstat` gave ESTALE and `cat` failed.

**Cause.** The kernel sends no OPEN for a FIFO, so nothing prevented its reclamation.

**Fix.** The node keeps the last attributes of each kernel inode other than a regular file's, and returns them with a
link count of 0 after the reclamation. That also lets a process leave a removed working directory with
`default_permissions`.

**Test.** `tests/regression/bug_233_unlinked_fifo.py`.

**Cost.** About 100 bytes per such inode.
