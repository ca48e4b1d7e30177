# 806: the fencing test compared nothing after the resume

- **Found in** the project's own records, by an independent model tester (report `records`).
- **Cause.** It required only non-empty results, and listed the files only after the rejoin.
- **Fix.** During the pause, the peer creates, overwrites, replaces and unlinks files that the paused node has read. That node's
  first calls are a concurrent listing, `stat` and read of them, and must equal the peer's, with and without read leases.
- **Test.** `history.fencing*`. It found no bug.
