# Bug 1122: the simulator rejected the `EIO` of a write that had committed

**Found by** simulator seed 2006792, at commit a2d4ca01. It is an error of the checker.

**Symptom.** "No fault explains an error", for a write without `O_SYNC` that gave `EIO` after `io_timeout`.

**Cause.** A peer's key list was unreadable, so it matched every key, and the extending write committed as if that peer had the
file open. The LUN crashed while the write pushed its size. The manual prescribes `EIO` for a timeout after a commit. The checker
assumed that only `O_SYNC` writes commit, because the simulated cluster has no kernel and so no size keys.

**Fix.** Such a write may time out with `EIO` only if its process was refused a key list of the file's row and placed an intent
during the call. It must still have waited for `io_timeout` during a fault, and the file checker still judges its effect.

**Test.** `TimedOutCallTest.ExtendingWriteCommitsBesideAnUnreadableKeyList` fails without the correction.
`HistoryCheckerTest.PlainWriteTimesOutWithEioOnlyAfterARefusalOfItsKeyRow` shows that each condition is required.
