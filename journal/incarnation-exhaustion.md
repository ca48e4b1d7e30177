# A volume without incarnation numbers

## Problem

Each mount, unmount and rejoin uses a journal for good. With none left and no node mounted, the files
were intact, `fsck` could verify them, and no command could read them. A volume below 4 GB has 8,191
numbers. One of 400 TB has 16 million, which 64 nodes that each rejoin every 20 s use in 58 days.

## Options

Only the last was built. The others were rejected by reading the code.

| option | verdict |
| --- | --- |
| `grow` adds journals | Not possible in version 1. The address of every data block follows from `journal_capacity`, and block numbers are in every pointer. |
| An offline step resolves all intents and restarts the numbers | Unsafe; see below. It also takes a compare-and-write for most records, since an intent stays until the next change. |
| Journals in a ring, with numbers that keep rising | Safe against old processes only if each journal names its number, which is a new format. It still needs the pass over all intents. |
| A reserve of numbers for read-only mounts | A read-only mount that restarts in a loop uses the reserve up. |
| A mount that joins nothing | The best interface, because `rsync` would work. Every operation of `Filesystem` runs in a session, so it needs a second read path through the node or a second FUSE server. |
| **`extract`: copy the files out with the reader of `fsck`** | Chosen. It never writes, so neither a paused node nor an interruption can harm the volume. |

Restarting the numbers fails because a process that is older than the restart can still run:

- A node caches closed journals for ever. After a rejoin it would judge the intents of a reused number
  by the old journal, and take a live node's write lock as void.
- A node that is paused between taking a number and creating its journal overwrites whatever the sector
  holds. That would be the journal of the number's next owner, whose commits are then undone.
- A paused recoverer identifies its victim by number, and would free the window of the next owner.

None of these processes needs a slot, so the tool could neither fence nor list them. And they are the
normal case here: at exhaustion, nodes that were taken over keep trying to rejoin. The step would rest on
an operator's word about all 64 hosts, and a mistake would corrupt the only copy.

The cost of the choice is that the volume does not return to service. Its files need other storage.

## Decisions in `extract`

- **A directory, not a tar stream.** A stream serializes the files and must give a file's header before
  its checksums are known, so a damaged file would appear under its own name.
- **A file gets its name last.** Damaged and unfinished files stay in `incomplete`.
- **No resumption.** It would have to trust or replace what the directory holds. Paths divide the work.
- **It shares the walks of `scrub`**, which were split out of it. `scrub` had skipped an entry whose inode
  has no links, and had not reported a damaged journal. For a copy both are silent omissions, so the
  walk now reports them to either command.

Running it on every damage case of `fsck` found one wrong result in the first version: a file whose size
was too small was copied short. Data beyond the size now counts as damage.

## Trial

On a volume with `--incarnations 4` on the disk server, a mount wrote 25,713 names with 1.33 GB, and the
last mount was killed. With no number left, `extract` gave equal contents, modes, owners and times. Killed
after 0.5 s, it had published 981 files, all of them whole. The full copy took 6.8 s in one run, on a
32-core machine under other load.
