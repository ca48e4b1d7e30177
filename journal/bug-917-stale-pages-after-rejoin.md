# 917: a mapping showed stale data after its node had rejoined

- **Found by** the kernel simulation, once it checked a resumed node (802): 2 of about 4,700 seeds. Not reproduced on real mounts.
- **Symptom.** A load returned a value that a peer had overwritten after the takeover, although the node had a new incarnation.
- **Causes.** A page read that lowers the kernel's size pins the pages or holds `size_mutex`. The drop that a takeover starts
  waits for both, so nothing restarted that read, and its reply carried the old version. Also, a node whose pages had already
  expired rejoined without waiting for their drop.
- **Fix.** Directly before its reply, a page read checks that its incarnation is current and that pages are still admitted.
  The rejoin waits at least a heartbeat interval for the drop.
- **Failed attempts.** The wait alone left the first seed failing. Unpinning also the pins without a version failed 5% of the
  seeds with `EIO`, because those of writable pages name no incarnation.
- **Test.** `PageReadTakeoverTest`.
- **Cost.** A rejoin can take one heartbeat interval longer.
