# Bug 1509: a deferred error was not logged

**Found by** an independent model tester, with a model of an array behind `SG_IO`.

**Symptom.** The array reported three deferred write errors, each of which means that an acknowledged write is lost. The node logged nothing.

**Cause.** Such sense data describes an earlier command, so the back end treated the current one as aborted, and discarded the rest.

**Fix.** `Path::Complete`, which sees every answer, logs the sense code and the sector, from both sense formats, and counts the error.
Heartbeats carry the count since the mount, for `status` and `diskbound_node_deferred_errors_total`.
A deferred RECOVERED ERROR reports no loss, and is not counted. The fixed format has only 32 bits for the sector, so on a large LUN it may name none.

The node continues. It no longer has the data, the write may have been another host's, and stopping would restore nothing.

**Test.** `ScsiProtocolTest.DeferredErrorNamesItsSector` and `ScsiFilesystemTest.DeferredErrorsAreCountedInStatusAndMetrics`.

**Cost.** No command.

## Open: changes continue after the report

If the lost write was a bitmap's or a pool's, its blocks can be allocated twice (`OpenBugChangesContinueAfterADeferredError`). No option was built.

| option | obstacle |
| --- | --- |
| The node that gets the report refuses changes. | The array reports to one host, and every other node uses the same record. |
| Each node refuses changes while a slot shows a count. | A crash or an unmount of that node ends the refusal without a check, and reclamation continues meanwhile. |
| A flag in the volume record, which `fsck` clears. | Nodes of 0.4.0 would ignore it. One lost sector of file data, which its checksum detects, would stop the cluster for an offline check. |
| That flag, only if the sector holds a record. | The best candidate. The fixed sense format names no sector beyond 2 TiB, and the report can follow the second allocation. |
