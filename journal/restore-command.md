# `diskbound restore`

## Problem

The manual restored damaged files with 28 lines of `rsync`, `cp` and `mv`. Independent model testers and our own tests found eight bugs in
them (1146, 1341, 1381, 1382, 1421, 1431, 1432, 1433), three in the fix of an earlier one. One race could not be closed, since Linux has no
rename that compares its target. There was also no parallel way to import a tree.

## Decisions

**Only absent names are filled,** by `linkat` or `RENAME_NOREPLACE`. The node removes a damaged file from its name
([bug 1511](bug-1511-repair-accepts-damaged-file.md)), and the tool asks for that only once its copy is complete. So a failed copy leaves
a partly readable file in place. The name is absent between those two calls.

**The node finds damage,** through one `ioctl` on the directory. Reading the file would be answered from the node's cache, would move
all data through the kernel, and would break leases.

**Regular files use `O_TMPFILE`.** The other types get a random temporary name, which a repetition finds by listing each existing directory.
A name that is derived from the final one needs no listing, but two restores would share it, and another user could create it first.
One restore can remove the temporary name of another, which then creates a new one.

**An unfinished directory has a special access time.** Its times, and a mode without the owner's write permission, can be set only after
its entries, and a repetition must tell it from an intact directory. An extended attribute would take a block and two more transactions,
and may not fit beside the source's. A tree under one temporary name would be invisible for the days of an import, and would need a
merge if a program creates the directory meanwhile.

`repair` sets such a time too if it has lost a directory's attributes. The script, like `cp -a` and `rsync`, always gave TARGET the mode of
SOURCE, which undoes an operator's `chmod`.

**Hard links are restored after the walk.** A table in memory grows without bound for a backup that links each file to an earlier
backup. It also cannot finish a killed restore, in which the name that has the copy may be visited last. So the paths go to a temporary
file, which is partitioned by inode until a part has 8 MiB. A missing name is linked to an existing one only if their data and attributes
equal those of the source.

**Threads take turns among directories,** because the kernel adds one entry to a directory at a time.

**An attribute that cannot be set fails its file,** with `--no-owner` and `--skip-attribute` as explicit exceptions. A repetition would keep
an incomplete copy for ever.

**TARGET must be on Diskbound,** where each of these calls is durable on return. `syncfs` would add nothing, and fails for other programs' losses.

## Measurements

Seconds to copy a tree from tmpfs through one node on `modest`, as root, in three alternating runs. A second node verified the data.
The machine was a 32-core Intel Xeon virtual machine that other work had overloaded.

| tree | `diskbound restore` | `cp -a` | `rsync -aHXS` | a repeated `restore` |
| --- | --- | --- | --- | --- |
| 2,000 files of 32 KiB in 40 directories | 2.0–3.3 | 40.0–41.1 | 116–117 | 0.4–0.5 |
| 1,000 such files in one directory | 6.2–6.5 | 16.1–16.8 | 57.7–59.0 | 0.3–0.5 |
| 8 files of 256 MiB | 3.7–4.8 | 2.8–4.2 | 4.8–11.8 | 2.4–3.8 |

Single runs:

- The first tree took 23.8 s on 1 thread, 3.3 s on 8, 2.0 s on 32 and 2.0 s on 64. The default is 32.
- Large files gain nothing over `cp`, probably because the node has one thread. With less other load they took 2.6 s, and 1.0 s to repeat.
- 500 small files with one extended attribute each took 7.4 s, and 12.5 s with `cp -a`. Setting those in memory too is the next step.
- A tree of 64,051 names with 2,000 hard links took 20 MB of memory. After three kills on two nodes, its modes, times and link counts were exact.

## Wrong guesses

- `O_TMPFILE` was expected to take one transaction. But `futimens` stored the inode as a pinned orphan, and 2,000 small files took
  25.4 to 25.7 s on 32 threads. The node now sets that time in memory, and they take 2 s. A file with extended attributes or a trailing hole is still stored first.
- The check for a TARGET inside SOURCE, through another mount, compared the inode number and the access time at the start. The restore
  changes that time, and the test copied until its timeout. It now accepts the current time too.
