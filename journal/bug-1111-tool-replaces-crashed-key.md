# Bug 1111: `mkfs` could not fence a node that had crashed on its own host

**Found by** reading the code, and then shown on the SCSI mock.

**Symptom.** After a node's process had been killed, `mkfs --force` on the same host said that the node may only be paused, and asked for a
reset. From another host it would have worked, but not after this attempt. `upgrade` and `fsck --repair` fence with the same code.

**Cause.** The tool's registration replaces the node's key on the host's paths, so its preemption finds the key gone, which proves nothing.

**Fix.** Before it registers, the tool drains the paths if the node's process has ended on this host. A key that its own registration has
replaced then counts as preempted. After a reboot the node could still run on a clone, so that keeps needing `--hosts-were-reset`.

**Test.** `ScsiCrashedHostTest`, for `mkfs` and `fsck --repair`. It was not run on a real target.

**Cost.** None.
