# Locks on a full volume

## Problem

A file's lock list is a block. On a full volume the first lock failed with ENOLCK, and SQLite and HDF5 lock
a file even to read it.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A short list in the inode record | No limit on files. About 29 bytes are left, enough for four SQLite readers. A node of the previous release would ignore those locks. |
| A record in an unused sector of the inode's block | The first CAW would expect zeros. If it were delayed until the block is reused, it could match file data. |
| `Urgency::kUrgent` for the first lock | Locks would use up the blocks that commits and truncations need. The window also hands out any of its blocks, and an unlock frees that one where writers can take it, so the reserve would shrink with each cycle. |
| A third reserve | A volume that is already full would not have it. |
| **The upper 8 of the 16 reserved blocks of each reserve group** | The very block that left the bitmap becomes the list, so the unlock restores the reserve. |

A replacement of a list prefers the group of the old block. It may go below the 8 there, because its commit
frees a block of that group. When the last heartbeat shows no free space, a lock goes to the reserve at once:
waiting for ENOSPC would cost a heartbeat round of all nodes per lock.

## What is left

A full volume has room for the lists of 512 more files, however many nodes lock each. Below 256 MiB it is 8
files per group of 4 MiB. The list of a node that crashed keeps its block until a conflicting lock or the
file's removal frees it.
