# 120: `umount` exited with 0 during an outage, and abandoned writes

**Found by** an independent model tester (report "promises").

**Symptom.** The LUN stalled for 55 s, without `io_timeout`. `umount` succeeded after 40 s, the node exited with 1, and the
stores to a mapping were lost.

**Cause.** One timeout covered both the commit of accepted writes and the release of the slot. SIGTERM had a second site:
the writeback of mapped pages ended after one lease period.

**Fix.** Without `io_timeout`, neither the writeback nor the commit has a limit. Only the release of the slot keeps its
timeout, so that an idle node does not block a shutdown during an outage.

`umount(2)` ignores the reply to DESTROY, so with `io_timeout` only the node's exit status and the file's mark report a loss.

**Tests.** `regression.120.stop_waits_for_device.umount` and `.sigterm` lose all stores on 9daeea5.

**Cost.** A stop with uncommitted writes lasts as long as the outage.
