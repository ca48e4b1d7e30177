# Bug 2432: each unnamed file got the whole quota

**Found by** an independent model reviewer, in release 0.4.0.

**Symptom.** Twenty open `O_TMPFILE` files stored 60 MiB under a limit of 4 MB.

**Cause.** The admission added only the written file's own blocks to the project's usage.

**Fix.** A node lists the uncharged files that it has written, and those of one project must fit together. Before `EDQUOT` it commits them and reads their exact
sizes. Other nodes' files stay invisible, so N nodes can hold N times the rest of the quota until the files are linked or closed. Counting them on the LUN would
need each orphan's project, which the format does not store.

**Test.** `QuotaAdmissionTest.UnnamedFilesShareTheRestOfTheQuota`.

**Cost.** A write to such a file visits the node's other uncharged files, in memory.
