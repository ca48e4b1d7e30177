# 1015: `sendfile` returned zeros beyond the end after `FALLOC_FL_ZERO_RANGE`

- **Found by** an independent model tester, in 31 of 137 rounds.
- **Symptom.** After a peer's truncation and a local zeroing beside a reader, `sendfile` copied up to the old size.
- **Cause,** by reading. The shrink was left to a page read. The kernel discards sizes during `fallocate`, which waited for that read, so the read was answered with the old size in place.
- **Fix.** That of 1013: the shrink holds the inode lock, and so precedes the `fallocate`.
- **Not taken.** Failing such a read-ahead. With the writer opened after the truncation, where the shrink is still late, all 636 rounds passed without it.
- **Test.** `regression.1015.sendfile_beside_zeroing`, which fails on 653f0d1.
