# Bug 2432: each unnamed file got the whole quota

**Found by** an independent model reviewer, in release 0.4.0.

**Symptom.** Twenty open `O_TMPFILE` files stored 60 MiB under a limit of 4 MB.

**Cause.** The admission added only the written file's own blocks to the project's usage.

**Fix.** A node lists the uncharged files that it has written, and those of one project must fit together. Before `EDQUOT` it commits them and reads their exact
sizes.

**Test.** `QuotaAdmissionTest.UnnamedFilesShareTheRestOfTheQuota`.

**Cost.** A write to such a file visits the node's other uncharged files, in memory.

## Several nodes

After that fix, three nodes still stored 9 MiB under the limit of 4 MB, since each saw only its own files.

| option | verdict |
| --- | --- |
| Charge the files to the counters | An orphan stores no project, so nobody could subtract them after a crash, and a recount would omit them. |
| Report them in the slot | Peers see that a heartbeat later, and the slot has no room for several projects. |
| **Report them in trailing fields of the slot's usage record** | The report precedes the write, and ends with its incarnation's journal. The format stays at 3. |

A report is stale for up to a heartbeat after a link or close, which would give a false `EDQUOT`. So a refused write [waits for the peers](bug-3721-failed-peer-causes-edquot.md).
The files of a node of 0.4.0 stay invisible, and so do those of a node whose counter is damaged.

**Tests.** Case 2432; `QuotaAdmissionTest.UnnamedFilesOfAllNodesShareTheRestOfTheQuota` and `UnnamedFilesOfADeadNodeTakeNoQuota`.

**Cost.** One transaction and two reads of the counters per allowance of such writes. A node whose unnamed files stay below an allowance stores nothing.

**Left open.** Each node's deleted files can still fill the rest of the quota. Commit e09f3497 reported them too, which [counted a shared file once per node](bug-3720-deleted-file-counts-per-node.md).
The expected failure is `deleted_files_share_the_quota`.
