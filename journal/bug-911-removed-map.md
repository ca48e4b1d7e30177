# Bug 911: systemd unmounted a volume after a short loss of all paths

**Found by** an independent model tester of the operator's tools.

**Symptom.** On a LUN without reservations, the deletion of all paths for 5 s unmounted an fstab entry for good, and
programs then wrote to the root disk.

**Cause.** Only a node that registered held the multipath map open. multipathd removes an unused map without paths, and
systemd stops the mount of a device that disappears.

**Fix.** Every process that opens a map holds it open.

**Test.** `test_map_cannot_be_removed_under_an_unregistered_device` in `tests/lio`. **Cost.** None.
