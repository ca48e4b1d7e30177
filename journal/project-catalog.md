# Projects: the catalog, membership and reading

## Problem

Nothing reversed an `rm -rf`. Snapshots of the whole volume would retain scratch data, so they need a smaller unit. Every node must know
the snapshots of each record that it changes, without a command per change. An earlier version of this feature had two defects: it never
freed the catalog's pages, and a nested project looked like an empty directory in the enclosing project's snapshot.

## The catalog

| option | verdict |
| --- | --- |
| 256 project records and 1,024 snapshot records, each mirrored | The first design. A node reads up to 640 KB after each cut, the records are not of one instant, and a unique name needs a further lock. Freeing a page needs an intent on each of its records. |
| A hidden directory of ordinary inodes | `fsck` would know it already, but the snapshots of the volume's root would cover the catalog itself. |
| **One mirrored root record that lists immutable pages** | One read validates the whole catalog, and one CAW orders its changes. A change frees the page that it replaces, so none can leak. All changes contend for the root, which is acceptable for commands. The heads of the retention lists change often, and so have a block per snapshot. |

The root has a fixed sector. A pointer in the epoch record, as first planned, cannot be set in the transaction that allocates its target.

## Membership

| option | verdict |
| --- | --- |
| A project number in every inode | Adopting a billion files takes a billion CAWs, and a rename between projects must copy. |
| **The nearest root on the chain of parents** | Adoption is one transaction. A move stores the former project in one inode. `spec/project_membership.pml` has 0.7 million states, and its five mutants fail. |

A first draft recognized roots through the catalog. A node with a new catalog and an old cached inode would then find the new project without
the former one, and miss the enclosing project's snapshots. So the root's own inode says that it is one, beside its former project.

The model has no record that two projects read. The inode of a nested root is one, and so belongs to all projects.

## Nested projects

| in the enclosing snapshot, a nested root is | verdict |
| --- | --- |
| an empty directory | A restore from it looks complete. |
| absent, or a directory with a marker file | Likewise, and a copy restores the marker. |
| included | The lab could not exclude scratch data. |
| **a directory that fails with `EXDEV`** | `cp`, `rsync` and `tar` report it and continue. The error comes from `opendir`, because programs take one of `readdir` for the end. |

## Reading

The live handlers keep sizes, pages and paths coherent across nodes, and none of that applies to a snapshot. Separate handlers let the kernel
use its page cache, so mappings and programs work without a handle in the node. Inside the node, a snapshot's inode has an ordinary id, so that
lookups, permissions, ACLs and `scan` exist once.

The design reread the catalog only after a mismatch. That is too late: once a deletion has committed, writers make no copies, and a reader gets
a valid live record. Each uncached call therefore ends with one read of the catalog's root, and a lookup loads its leaf's inodes under one such read.

The lowest unused index as part of `st_ino` would be reused at once, and the descriptor of a deleted snapshot would then report damage. It is
random instead.

## Read-only mounts

`repair` proves that its mount is writable by opening `O_TMPFILE`. That takes a block, and deleting a snapshot must work on a full volume. Sending
the whole request as a `setxattr` would hold the directory's lock during the cut. So an empty `setxattr` precedes the ioctl.
