# Bugs 2658, 2810 and 2434: open files in a removed tree

**Found by** independent model testers, on real mounts of release 0.4.0.

**Symptom.** A file could be opened after the nodes had listed their open files, and was then freed while it was open (2658). A file that was open before
`remove-tree` refused its first write or lock with `ESTALE` for some seconds (2434), and a page fault gave `SIGBUS` (2810).

**Cause.** An open did not check the file's directory. So a node could not know whether the remover would find its handle, and refused the first change.

**Fix.** `RemovalGuard::ConfirmHandles` checks the directory after the handle has been added. The open then either fails, or its changes need no check.
The reports proposed to let a change wait for the remover. That wait has no bound in a large directory, and would not have fixed 2658.

A node that only reads does not notice the cut of a volume's first removal. It therefore reads the epoch record once per heartbeat until then.
Reading the directory on every volume would have cost a round trip per open without a directory key.

**Test.** `bug_2658_open_in_removed_tree.py`, `bug_2810_load_in_removed_tree.py`, `RemoveTreeTest.OpenFailsUnlessTheFileIsKept` and
`OpenFileAcceptsItsFirstChangeAtAnyTime`. The simulator's `TreeWorkload` reports `ESTALE` after a successful open.

**Cost.** One read per node and heartbeat before the volume's first removal. Afterwards, an open without a directory key reads the directory, at most once
per heartbeat. A rejoin reads the inode of each open file once more.
