# 116: `sync` and `syncfs` succeeded without effect

**Found in** the project's own list of ways to get wrong data, and reproduced by an independent model tester (report
"kernel"), who also wrote a prototype.

**Symptom.** On Linux 6.1 and 6.12, and without root: write, `syncfs`, kill the node. A peer read the old bytes.

**Cause.** Those kernels send no SYNCFS to a `fuseblk` mount, and no kernel sends it to a plain `fuse` mount.

**Fix.** Both calls end by writing the dirty pages of the mount's block device. Before Linux 7.3, the loop device is now
backed by a one-file FUSE mount (`SyncTriggerFile`), and the write of its one page replaces SYNCFS (`SyncTrigger`).
The node dirties the page again before it starts each sync. So a caller finds the page dirty, or in a write whose sync
has not started, and the path of file writes needs no hook.

A mount without a loop device gets the option `sync`.

| alternative | why it lost |
| --- | --- |
| Dirty the page at each first write and page read, as the prototype did | The kernel can throttle that `pwrite`, which ran on the event loop. |
| Serve the file from the event loop | A killed process flushes the loop device while it closes its descriptors, and could wait for itself. |
| Let the self-test choose | The loop device's backing file is fixed before the mount exists. The trigger is harmless beside SYNCFS, so a version that is too cautious costs nothing. |

**Tests.** `regression.116.*`. `flush_of_loop_device` and `write_without_loop_device` fail on 9daeea5 under Linux 7.3.
`syncfs` needs a guest to show the bug.

**Cost.** A thread. The kernel's periodic writeback syncs the mount about every 30 s. A crash adds kernel log lines
about the loop device. Without root, each write costs a commit.

**Still open.** Without a loop device, `syncfs` can return before stores to mappings are durable
(`store_without_loop_device`). The node sees only their writeback. Linux 6.12 marks a page clean when it has copied it, and
`fuse_sync_fs` then returns at once, so no reply of the node can delay the call. An experiment confirms that on Linux 6.12 and 7.3: with the node, its helper and
its watchdog stopped, a store and the following `syncfs` both succeed. Refusing `MAP_SHARED` would break SQLite's WAL mode.

By reading, the kernel gives the failure of the trigger's write to only one of several concurrent `syncfs` calls, and can give
that of a periodic writeback to the next call.

## Since 0.4.0

On a SCSI LUN, [the host check](host-check.md) refuses a node that cannot mount as `fuseblk`. The open case needs the disk server or
`allow_unsupported_host`, and the node then warns. A prototype refused `MAP_SHARED` on such a mount instead. It was not taken, because `numpy.memmap` and
SQLite's WAL mode would fail in every trial without root.

## After 0.4.0

The shared mappings of a node without a loop device [are refused](host-check.md#what-a-host-that-only-gets-a-warning-refuses) on the disk server too.
