# POSIX ACLs, capabilities and `chattr` flags

**Problem.** The volume had mode bits only. After `rsync -A`, `cp -a`, `tar --acls` or `mv`, an ACL's mask became the group bits, and a
denied user could read the file (bug 2020). Nothing protected a file from root's `rm` (bug 2021). The goal was that files without an ACL
pay nothing: no command to the LUN, and no FUSE request.

## What the kernel asks

With `FUSE_POSIX_ACL`, `fuse_permission` forgets the cached ACL before each GETATTR, and `generic_permission` fetches it again unless the
caller is the owner or the group bits are 0 (read in Linux 6.12). Attributes have a timeout of 0 here, so nothing can stay cached.

| option | result |
| --- | --- |
| `FUSE_POSIX_ACL`, answered from the preceding GETATTR | **Chosen.** One request per check of a file that the caller does not own, and no command. |
| No flag; only the node enforces ACLs | No request, but the kernel's check of the mode bits refuses what an ACL grants. It is how `no_default_permissions` works, which skips other checks. |
| No flag, and wider mode bits in replies | Not built. The kernel's mode is shared by all callers, and decides alone for FIFOs and sockets. |
| Report 0755 as 0705 with an unused gid, which suppresses the query | Not built. The kernel reads mode and gid without a lock, so a concurrent `stat` gives a group member a false `EACCES`. |
| Set the flag only on volumes that have an ACL | Not built. It is negotiated once per mount, so the first `setfacl` would need every node to remount. |

So the goal is met for commands, and **missed for requests** unless the caller owns its path. Counts per tile (create, write, `fsync`,
rename, by uid 1000 two directories deep; 300 tiles on one mount; requests from `strace` of the node, commands from `disk-server --trace`, with heartbeats):

| the user owns | requests | of them GETXATTR | reads | writes | CAWs |
| --- | --- | --- | --- | --- | --- |
| all three directories | 28 | 0 | 8.2 | 4.0 | 4.0 |
| all but the root | 31 | 3 | 8.3 | 4.0 | 4.0 |
| none | 40 | 12 | 8.3 | 4.0 | 4.0 |
| none, and the tile inherits an ACL | 40 | 12 | 8.3 | 5.0 | 4.0 |

`ls -l` used to learn from one `EOPNOTSUPP` that the volume has no ACLs. It now walks each path a second time: 14 requests and 6 reads per file in all.

`fgetxattr` sends the same request as a permission check, and can follow an `fstat`. So "the thread's last request was a GETATTR" is no
evidence; `AclQueries` needs the call counter or `/proc`.

## Storage

| option | result |
| --- | --- |
| The block has Linux's whole ACL | Each `chmod` would replace the block, and need free space. |
| The owner's, mask's and others' entries are the mode | **Chosen.** `chmod` is unchanged, and all files that inherit one default ACL have equal blocks, so a cache by checksum needs one read for all. |
| Those files share one block | Saves 4 KiB and a write per file, but needs a reference count, which every create would change by CAW. |

An `O_TMPFILE` file that inherits an ACL is stored at once, which costs it a second transaction. The client library's small files keep one.

## Checks that need a block

Permission checks run in about 25 places, some in callbacks that cannot suspend. Making them coroutines would have changed all of those. Instead a
miss fails the check, and `RunCall` loads the block and repeats the operation. Every operation already had to fail cleanly at that point.

## Flags

A FUSE inode never gets `S_IMMUTABLE`, and the first store to a mapped page sends no request. Admitting the page and refusing its writeback
would keep loads working, but would acknowledge stores that are then lost. So a fault through a writable descriptor fails, and the
refused writeback is only the second defence, for pages that another descriptor has loaded.

Root's changes of entries skip the second read of the directory's permissions. Adding it would cost root a read per change without a key,
so a running change can still commit after a peer's `chattr` has returned.

The systemd service ran `chattr +i` on the mount point, which had always failed on a mounted volume. It would now have frozen that volume's root.

## What the comparison with ext4 found

800 steps with seed 1 passed at once. Runs of 3,000 steps with six seeds found four differences:

| case | action |
| --- | --- |
| `chown` of a set-user-ID file with `CAP_CHOWN` but without `CAP_FOWNER` succeeded. FUSE drops the implied `chmod` before the kernel's check. | fixed |
| An append to an append-only set-user-ID file cleared the bit; ext4 refuses it. | fixed |
| The kernel answers the removal of a regular file's default ACL without a request, so without the flags. | no effect; not generated |
| A rename between two links of one file needs permissions, because its lookups get two node ids (rename-lookups.md). | documented; not generated |
