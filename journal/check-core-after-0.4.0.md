# A check of the core after release 0.4.0

An independent model tester ran [tests/exploration/core](../tests/exploration/core/README.md) on the disk server, and read the code of writes,
snapshots, quotas and tree removal. No run lost confirmed data, gave a wrong answer or changed a snapshot.

## Bugs

All six are open, and need no failure of a node. The load led to 2903 and 2906, and reading to the others.

| bug | result |
| --- | --- |
| [2901](bug-2901-overwrite-hides-hole-from-quota.md) | Writes into holes exceed a quota without limit. |
| [2902](bug-2902-unnamed-file-of-removed-directory.md) | An `O_TMPFILE` file of a removed directory has no quota. |
| [2904](bug-2904-directory-leaves-removed-tree.md) | A directory that leaves a removed tree counts in no project. |
| [2905](bug-2905-metadata-uses-root-reserve.md) | Other users' changes of attributes take root's reserve. |
| [2903](bug-2617-full-comparison-after-move.md), [2906](bug-2906-snapshot-deletion-forces-full-comparison.md) | `snapshot diff` compares all files without a documented cause. |

## What ran

| test | binary | counts |
| --- | --- | --- |
| `run_load.py`, 20 runs of 100 to 200 s on 4 to 6 nodes | 0.4.0 in 18, b8bf2762 in 2 | 1,452,100 successful calls checked, 678 faults, 635 snapshots, 436 diffs; 20 clean `fsck --verify-data` |
| `run_history.py` on 4 nodes, beside a quota and snapshots of the root | b8bf2762 | 85,433 operations, 79 snapshots, no violation |
| an unsaved script: a fragmented file of 12 MiB on 2 nodes, with stores, holes, moves between projects, snapshots and `trim` | 0.4.0 | 4,033 steps, 833 comparisons of snapshots, no difference |

Of the 20 runs, six had the default lease period and the others 4 s. Eight had reservations, four read leases and two `io_timeout`.
Every fault of the README occurred in the options of some run. Three runs filled the volume. In two runs with `--isolate`, no call on a healthy node waited 8 s.

## Limits of the check

- The checker reported each of four changes that were made to a record by hand: a read's checksum, a missing name, a rename with a false `ETIMEDOUT`, and a snapshot's checksum.
- In six early runs, one to four clients exceeded the checker's limit of states, so their later calls were not checked and are not counted.
- Two reports were errors of the checker, which were corrected: it compared link counts in diffs, and did not match a snapshot with a client's initial state.
- A further run combined `power_loss` with a second fault, which broke the script. It is not counted, and that combination is now refused.
- The notes of `EIO` from `rename`, `link` and `fsync` were taken for marks of lost writes. The checker finds a missing mark, but not a false one.

## Leads

- `snapshot diff` also compares all files with the notices "Stale file handle" and "sector N has no copy for epoch N", if directories move between projects. They have no case.
- From reading: `remove-tree` moves an entry with an unreadable inode to `lost+found` without a change of that inode. After a transient error, a file with two links then has a wrong `parent`.
- From reading: at its quota, an overwrite of bytes that a peer has not committed yet can give `EDQUOT`.
- Not run: more than six nodes, SCSI, `grow` beside the load, sectors that stay damaged, and users other than root in the load.
