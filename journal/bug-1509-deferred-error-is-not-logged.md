# Bug 1509: a deferred error was not logged

**Found by** an independent model tester, with a model of an array behind `SG_IO`.

**Symptom.** The array reported three deferred write errors, each of which means that an acknowledged write is lost. The node logged nothing.

**Cause.** Such sense data describes an earlier command, so the back end treated the current one as aborted, and discarded the rest.

**Fix.** `Path::Complete`, which sees every answer, logs the sense code and the sector, from both sense formats, and counts the error.
Heartbeats carry the count since the mount, for `status` and `diskbound_node_deferred_errors_total`.
A deferred RECOVERED ERROR reports no loss, and is not counted. The fixed format has only 32 bits for the sector, so on a large LUN it may name none.

At first the node continued. It no longer has the data, the write may have been another host's, and stopping would restore nothing.

**Test.** `ScsiProtocolTest.DeferredErrorNamesItsSector` and `ScsiFilesystemTest.DeferredErrorsAreCountedInStatusAndMetrics`.

**Cost.** No command.

## Second fix: changes stop after the report

If the lost write was a bitmap's or a pool's, its blocks could be allocated twice, which overwrites synced files. So "stopping would restore nothing" was the wrong test:
it prevents further losses.

The count stays in the slot through recoveries and later owners, until `fsck --repair` clears it. Every node reads the slot table at each heartbeat anyway. While any slot has
a count, `Session` refuses visible transactions with `EROFS`, and no block leaves the bitmaps. Frees continue, because a wrongly freed block is harmless until it is allocated.
Buffered writes are committed from the pool that the node already owns.

| option | verdict |
| --- | --- |
| The node that gets the report refuses changes. | The array reports to one host, and every other node uses the same record. |
| A flag in the volume record. | A new field, and one more read per heartbeat. |
| Refuse only if the named sector holds a record. | The fixed sense format names no sector beyond 2 TiB, and a failed destage can cover more than the sector that it names. |
| **The existing count, made permanent.** | No new field and no command. One lost sector of file data stops all changes until an offline check. |

**Tests.** `ScsiDeferredErrorTest`, and the mutants `lost_write_stops_peers` and `lost_write_outlasts_owner`. `DeferredErrorsAreCountedInStatusAndMetrics` required a publish
to succeed after a report, and now lets the heartbeats receive the reports.

## Third fix: reports that no heartbeat stored

| receiver | fix | test in `ScsiDeferredErrorTest` |
| --- | --- | --- |
| a node that unmounts | The write that frees its slot has the count. | `ReportDuringAnUnmountStopsThePeer` |
| a node that crashes soon afterwards | The heartbeat starts within a tenth of its interval. | `ReportIsStoredBeforeTheNextRegularHeartbeat` |
| a tool | At its end, `RunOnDevice` opens the LUN for writing, raises the count of a free slot, and fails. | `ReportToAToolStopsTheNodes`, which covers `StoreDeferredErrorCount` but not its caller |

A tool on a node's host shares that node's paths, so it can receive the node's report. It then shares its registration too, and needs no key of its own. The disk server sends no sense data, so `RunOnDevice` was
checked by hand, with a build whose device always counts one report.

**Cost.** No command without a report.

**What no host can fix.** The array can report the loss after the second allocation. It reports once, so a crash between the report and the next write erases the only copy.
So does a report to the last commands of an unmount, from the write that frees the slot on.

**Not done.** A tool stores nothing before it ends, if it is killed, if no slot is free, or if its host has no registration. The further threads of `fsck` have devices of their own, whose reports are only logged.
