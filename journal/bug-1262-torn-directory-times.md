# 1262: a directory's `stat` mixed two states

- **Found by** an independent model tester's history checker. Release 0.3.1 has it too.
- **Symptom.** Beside a peer's loop of `utimensat`, 19 of 712 change times appeared with two modification times. In the simulator, a
  change of the inode and a later create could also appear in the wrong order.
- **Cause.** `ReadDirectoryAttributes` read the inode and the directory's state without validating the pair.
- **Fix.** `ReadDirectoryRecords` accepts the pair if both records have the change times of their cached versions. Otherwise it reads them
  alternately, until two equal reads of one enclose a read of the other. After 100 ms it claims the inode, so that writers yield.
- **Tests.** `regression.1262`, and `DirectorySnapshotTest`, which also requires the progress of a slow reader.
- **Cost.** None for an unchanged directory. The first `stat`, and one after a peer's change, takes one or two more reads. Beside two peers'
  loops of `utimensat`, the longest simulated `stat` rose from 8 to 260 ms, and on a slow node from 0.6 to 1.5 s. That node's claims
  nearly halved the peers' rate.
- **Other pairs of reads,** by reading. `ContentsKeys::LoadTimes` checks its generation. A lookup or listing reads the directory's permissions
  beside its entries, and Linux does not make that pair atomic either. Neither was changed.
