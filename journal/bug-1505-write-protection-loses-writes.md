# Bug 1505: three seconds of write protection lost accepted writes

**Found by** an independent model tester, with a model of an array behind `SG_IO`.

**Symptom.** After 3 s of DATA PROTECT 27/00, an open file had lost its accepted writes. `fsync` gave `EIO`, and the log had 5,768 lines.

**Cause.** Every MEDIUM ERROR, HARDWARE ERROR, ILLEGAL REQUEST and DATA PROTECT except a full thin pool counted as damage of the
command's sectors. The node moved the data to other blocks, which failed too. So did `EPERM` from `SG_IO`.

**Fix.** `IsSectorError` lists what describes a sector. Any other rejection is a state of the LUN. It is logged once a minute, and
the command is sent again for up to the command timeout. After that it counts as unanswered, so calls wait as in an outage.
DATA PROTECT on a write is the exception: 15 s after its start, writes fail at once, as on a full thin pool.

| option for write protection | result |
| --- | --- |
| Like a full thin pool from the start, as the tester proposed. | By reading: a file that is closed during those 3 s still loses its writes, with `ENOSPC`. |
| Like an outage for as long as it lasts. | By reading: nothing is lost, but `open` and `stat` write keys and marks, so nobody could read an array that has made itself read-only. |
| An outage for 15 s, and then a full pool. Chosen. | In the tests, 10 s fail no call, an open file keeps its writes for 10 minutes, and a read during a lasting protection takes under 1 s. |

A file that is closed after those 15 s [keeps its writes too](bug-710-writes-on-full-thin-pool.md).

**What remains.** After 15 s the error is `ENOSPC` rather than `EROFS`, because about twenty places in the node give that code the meaning
"refused, and the sector is intact". The log names the cause. An array that reports a lost sector only as INTERNAL TARGET FAILURE
now causes timeouts instead of `EIO`.

**Test.** `ScsiLunStateTest` has nine states, and each failed `TenSecondsFailNoCall` before the fix. Also
`ScsiFilesystemTest.LastingWriteProtectionFailsChangesAndAllowsReads`.

**Cost.** No command on a healthy LUN.
