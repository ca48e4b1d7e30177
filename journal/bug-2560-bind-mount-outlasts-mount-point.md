# Bug 2560: an append overwrote synced data after the mount point was unmounted

**Found by** an independent model tester of 0.4.0.

**Symptom.** A bind mount keeps the node running after `umount` of its own mount point. After a peer's truncation, a write with `RWF_APPEND` then landed at the old size,
over data that the peer had appended since. Mappings showed zeros instead of SIGBUS, and `getcwd` missed a peer's rename. A covered or moved mount point did the same.

**Cause.** The helper opened kernel inodes through the mount point's path, or else through `/proc/*/fd`. If both failed it returned `ENOENT`, which means that the kernel has
evicted the inode. `UpdateKernelSize` therefore recorded a shrink that had not happened.

**Fix.** If the mount point is not the volume's root, the helper mounts the superblock again for the one call (`OpenPrivateMount`). An inode that it still cannot open
gives `kUnreachableErrno`. The bounds of the size then stay wide, so writes are inspected, and a page read beyond the end fails. That also ends the zeros of bug 907.

| option | verdict |
| --- | --- |
| Keep a clone of the mount | Rejected. The superblock would never end, so `umount` would neither stop the node nor wait for it. |
| Stop the node with its mount point | Rejected. The manual promises that a container's copy keeps working. |
| Search the mount tables of all processes | Rejected. A lazy unmount and the private mounts of an overlay are in no table. |
| **Mount the loop device again, per call** | Chosen. The kernel shares the superblock. It waits for a running `sync`, which can wait for the helper, so the call has a timeout of 2 s. |

**Test.** `regression.2560.*`. All but `last_unmount_stops_node`, which guards the first rejected option, fail on 0.4.0.

**Cost.** None while the mount point exists. Otherwise one mount and one thread per call that opens an inode.
