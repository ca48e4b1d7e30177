# Online repair of a file or directory

## Problem

A tile with an unreadable inode could be neither deleted nor replaced, and the only remedy needed all hosts unmounted.
The kernel looks a name up before it sends UNLINK or RENAME, so the node never even saw those calls.

## What happens to the blocks

None of the rejected options was built.

| option | verdict |
| --- | --- |
| Drop the entry | Leaks the blocks. If the error was temporary, it also leaves an intact, unreachable inode. |
| Find the blocks by a mark and sweep while nodes run | A walk misses a file that is renamed meanwhile, and would free live data. |
| Use the deferred body in sector 1 | Nothing shows whether it is still the inode's value. |
| Put the inode into an orphan queue | The queue owns inodes without links, and the link count is unknown. |
| **Move the entry to `lost+found`** | No format change. Every invariant holds if the sector returns, and the offline repair frees the blocks if it does not. |

So the space of one file stays used until the next offline repair, and until then `fsck` reports the damage.

A lookup gives a placeholder only to root inside `unlink` or `rename`. For all callers it would have given `O_PATH`,
device nodes and `statx` invented attributes. The placeholder has another allocation id, because its size of 0 would
truncate the kernel's pages of the real file. `rmdir` isolates nothing: scripts use it to remove only empty directories.

## Directories

| option | verdict |
| --- | --- |
| Overwrite the sector | A plain write can land late, over a newer record or a reused block. Not every error ends with a write. |
| Replace one trie block | Peers cache interior buckets until they meet a tombstone, and the bad sector cannot get one. If it returned, they would publish into it. |
| Move the entries one by one, under mode 0 | Root gets `ENOENT` for files that exist, and creates race with the move. |
| **Move one leaf per transaction, and leave a tombstone** | A name gives its file or `EIO` at every instant, and the same command resumes after a crash. |

The first version left a root leaf unsealed, and removed the other seals a second after the exchange. It relied on mode 0,
which does not bind root. [The independent check](independent-check.md#the-check-of-contents-keys-and-online-repair) got
`ENOENT` for an intact file. A flag in the old inode cannot replace the seals, since that inode may be the bad sector. So they stay
until the entry in `lost+found` is repaired, and `fsck` reports them until then. The new directory was also built under the
name `damaged-N`, where the runbook's last step would have deleted the files of an interrupted rebuild.

The root directory has no entry to exchange, and its inode's address is fixed. Its sectors still need the offline repair,
and every file needed its first block before [the mirror](root-mirror.md).

Without the mirror, with one node that had cached everything and one that had not, in both fencing modes:

| unreadable sector | reads and publishes in subdirectories | publishes in the root |
| --- | --- | --- |
| 16, the inode | work | fail on the second node |
| 17, the times | work | work |
| 18, the root bucket as a leaf; or all of 16 to 23 | fail | fail |

The caller was root. Everything works again, without a remount, once the sector does. Overwriting the bucket online was
not built: it unlinks every top-level directory, only a scan of all inodes finds those again, and a late copy of the write
would do so once more.

## Key lists and request lists

An unreadable key list matches every key, so the holder could simply have continued. That gives stale data as soon as
the sector returns with its old list, or if it fails only on one path. A mark in a neighbour's list would be lost when
that is repaired, and leaving the slot loses unsynced writes. The mark is therefore in the slot.

The first plan waited a grace period for peers to see it. But a heartbeat does not imply a read of the slot table, so the
holder now sends each peer a request. The mark stays for the incarnation. A spare request list needs no mark, because it
replaces a key list, and anything else in such a sector already matches every key.

## The journal of a running node

The sweep under running nodes found that this one sector kept its host from ever mounting again, and made peers' recalls of
its keys time out. Closing the journal in its backup was rejected: the refused commit may have landed, and a peer may have
seen either outcome. So the slot stays in recovery, the host takes another and empties its old key lists, and only the
records of the undecided transactions give `EIO`. They are decided if the sector returns.

After a crash, changes of what the node had cached wait until the sector returns, or until it mounts again in the same boot.
Peers must not empty its key lists: it may only be paused, and would trust its keys again once it reads its open journal.

## The runbook under load

`test_runbook.py` runs the manual's commands. Changed to 64 mounts on the modest profile, and offered 556 tiles/s, 100 scratch
files/s and 3 GB/s, it passed once in each fencing mode with no failed call in the load. The 32 cores were shared with
builds, so ingest reached only 0.4 to 1.5 GB/s.

## Nodes without a slot

A node that joins or leaves creates a journal and its backup by a CAW against whatever it has just read. After
`mkfs --force` that can be file data. No slot shows such a node, and its reservation key is unknown. The tool table has
no room for 64 joins. So `mkfs` looks for incarnations with neither a slot, a closed journal nor a backup. The price: after a mount that failed
or crashed in that interval, `mkfs --force` needs `--hosts-were-reset`.

## The lock reserve

12 of 20 locks failed on a full volume after the holder of 97 had died. Nothing lists a node's locked files, and such a
list would cost each first lock a CAW. A list's block now names its inode, and a node that finds the reserve empty reads
the 64 reserve groups, once per change of the membership.

## Lookups that time out

Any error but `EINTR` and `ENOMEM` makes the kernel detach the mounts below the name. Python and Go repeat a call after `EINTR`,
which undoes `io_timeout`, and an answer from the cache could be stale. So such a lookup gives `ENOMEM`, but only for a name above a mount.
