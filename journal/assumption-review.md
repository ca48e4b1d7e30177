# Review of the assumptions about SCSI, multipath and FUSE

A reader who had not written `src/device/scsi` or `src/fuse` compared them with Linux's
`scsi_error.c`, `lpfc_scsi.c` and `fs/fuse/dir.c`, and with libfuse 3.14.0's `fuse_lowlevel.c` and
`mount.c`. The SCSI changes were tested against the mock target and the simulator, not against LIO.

## Mismatches

| assumption | fact | change |
| --- | --- | --- |
| SG_IO sends a command at most once | `scsi_decide_disposition` resends after `DID_REQUEUE` and `DID_IMM_RETRY` whatever the retry count. Older lpfc drivers give `DID_REQUEUE` for a command that the adapter aborted, which the array may have executed. The copy of a successful COMPARE AND WRITE then miscompares, and a transaction would leave an intent that it believes it never wrote | a miscompare is followed by a read, and the command's own image counts as success. One more read per conflict on SCSI; not measured |
| a node that cannot drain must not register | `Drain` fails while any path of a map is down, so one dead path prevented every mount and rejoin. `Register` already leaves such a path out | the node carries on, and preempts its previous key |
| `evict` can use the key of a mount on its host | its writes pass, but PREEMPT AND ABORT needs the key's value. It took the slot over and then failed with "in use on this host" | it waits until the mounted nodes have finished the recovery |
| `probe` can always remove its temporary key | on a host with one unregistered path, that key replaces the host's own, which can be the LUN's last. The reservation then ended | it leaves the placeholder in that case |
| the kernel sends every rename | see rename-lookups.md | |
| one host reset covers all quarantines of a name | two hosts can have used the name | `release-quarantine` refuses without `--slot` |
| every host must rescan an enlarged LUN | the size comes from READ CAPACITY, and the unit attention 2A/09 is retried like any other | the manual no longer asks for it |

Returning "unknown" for a repeated command was rejected: the caller resends until it gets an answer,
and would never get one. Recognizing the own image is an option, because `probe` and the atomicity
tests write images that repeat.

## Confirmed

- Transport errors, TASK ABORTED and retryable sense data go through the retry count, so they reach
  the node. The kernel requeues BUSY and TASK SET FULL itself, which is harmless.
- libfuse sets `FUSE_INIT_EXT` whenever the kernel offers it, so the edited `flags2` is read. It
  derives `max_pages` from `max_write`, which bounds reads to 1 MiB too.
- `fuse_session_unmount` unmounts nothing once the connection has ended, so a node that is leaving
  cannot remove its successor's mount.
- A second mount, `mkfs` or `fsck --repair` on a host cannot replace a mount's key: registering takes
  an exclusive open first. `grow` sends only compare-and-writes under that key.

## Remaining for FUSE

- `fuse_req_getgroups` reads `/proc`, so a caller outside the node's PID namespace has no
  supplementary groups.

## The second SCSI review

Another reader compared the finished back end with Linux 6.1.197 (`scsi_ioctl.c`, `scsi_error.c`,
`scsi_lib.c`, `scsi.c`, `sd.c`, `scsi_dh_alua.c`, `dm-mpath.c`, `block/bdev.c`, `target_core_pr.c`) and
with multipath-tools 0.9.4. The texts of SPC and SBC were not at hand, so field offsets and the
meaning of sense codes rest on that code and on the runs against LIO. The sg driver is not used.

### The first review's open items

| item | state |
| --- | --- |
| A repeated compare-and-write whose image a peer has replaced, or that meets a reservation conflict | Closed before this review. Every caller of `Swap` was read again. A commit reads its journal after both answers, a slot claim looks for its own incarnation, an intent that a peer has replaced leaves nothing behind, and the other swaps are idempotent. `block_device.h` still said that a conflict proves "no effect". |
| A LUN that is remapped under a working path | Closed as far as SCSI allows; see safe-defaults.md. |
| `mkfs --force` on a mounted device without reservations | Still true, and fixed below. |

### Mismatches

Each but the last has a test that failed before the change.

| assumption | fact | change |
| --- | --- | --- |
| after its own unanswered PREEMPT AND ABORT has ended, an absent key proves that the victim's commands have ended | the command may never have arrived. A second recoverer can have removed the key and still be waiting for a write, which would then land in a freed window | only GOOD counts; otherwise the window goes into quarantine |
| a path that lost a PREEMPT AND ABORT will answer again | while it stayed down, every absent key gave EAGAIN, for any victim, so that node could not finish the recovery | it waits only while the command is inside the host, and only for that key |
| `SG_IO` bypasses the page cache, so the cache does not matter | `blkdev_put` writes dirty pages back only at the last close. In a guest, `dd if=/dev/zero` with another descriptor open, then `mkfs`, then the close, erased the new superblock | the exclusive claim writes the pages back. `fsync` was rejected: it also sends a cache flush through the map, which blocks under `queue_if_no_path` |
| the claim matters only for registering | it is also the only sign that the host has mounted the device | `mkfs` and `fsck --repair` claim when they open. Mounts without reservations still do not, because several may share a host |
| status 0 and host status 0 mean success | before the 2021 change "use DID_TIME_OUT instead of DRIVER_TIMEOUT", `scsi_eh_flush_done_q` marked a command that the error handler ended only in the driver status. Our own timer hid that unless the process was paused | an error in the driver status is "no answer". Not run on such a kernel |
| GOOD means that a WRITE was whole | `scsi_finish_command` subtracts the residual for ordinary writes, but leaves it to the caller of `SG_IO`, and we checked it only for reads | a residual makes the outcome unknown. COMPARE AND WRITE is exempt: it has one sector, and a target that reports its residual wrongly would become unusable |
| ILLEGAL REQUEST means "not supported" | the last reply of a command that timed out kept its sense key, so LOGICAL UNIT NOT SUPPORTED during the checks turned reservations off for that process | a timeout has no sense key |
| some path is active | dm-multipath activates a path group only for I/O or an ioctl on the map, and we send neither | `probe` warns if the array has only explicit ALUA. Sending SET TARGET PORT GROUPS was not built: 64 hosts would have to agree on a port |
| callers remember `has_unique_images` | the safe behaviour was the option | it is the default, and `probe` turns it off |

### Confirmed

- `sg_io` sets `allowed = 0` and a timeout of at least 7 s. Its only errors after dispatch come from
  copying the sense data and unmapping the buffer.
- The kernel repeats a command regardless for `DID_REQUEUE`, `DID_IMM_RETRY`, BUSY and TASK SET FULL,
  for seven unit attentions under the ALUA handler, and for HARDWARE ERROR and two ABORTED COMMAND
  codes on listed arrays. The read after a miscompare covers all of them.
- LIO removes every registration of the key, aborts their commands and keeps an All Registrants
  reservation. An unregistered sender and an unknown key both get a conflict.
- The filesystem test now runs under multipathd and udev. It passed without a change to the back end,
  including the deletion and return of each path. A returning disk got its old name once the node had
  closed the old one.

### Remaining

- A write that was lost on a path which Linux then deletes keeps `Drain` failing for the life of the
  process, even when the same port returns as another disk. That costs space, not correctness. Matching
  the new disk by its SCSI address would be wrong whenever the address is reused.
- The write cache setting is read once. The ALUA handler consumes MODE PARAMETERS CHANGED, so only
  polling would notice a change, and it matters only on a LUN without FUA.
- LIO's defect is recognized by a vendor string that an administrator can change.
- The simulated device still knows whether its unanswered preemption was executed. The quarantine that
  the SCSI device now chooses is the path that a second recoverer takes there.
