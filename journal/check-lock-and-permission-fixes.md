# Check of the fixes for lost locks and permissions

An independent model tester read the changes since release 0.4.0 for writes under lost locks and for permissions, and tested them on real mounts: the disk server, Linux 7.3, one host.

| what ran | result |
| --- | --- |
| `tests/exploration/access/permission_changes.py`: a peer changes a mode, owner, group or ACL beside each of 17 loads, for 0.8 s each | No wrong result of `access` or `open`. No call took over 0.1 s. |
| 532 combinations of a command, a caller and a set-id file, compared with ext4, directly and through an overlay | Bugs [2980](bug-2980-chown-without-capabilities.md) and [2984](bug-2984-set-group-id-in-overlay.md) |
| The random cases of bugs 2020 and 2553, with the seeds 7101 and 7102 | One difference, below |
| Orphans with other process groups and locks, and the next holder's daemon | Bugs [2981](bug-2981-missed-orphans.md) and [2982](bug-2982-successor-daemon-after-restart.md) |
| Privileged files in snapshots | Bug [2983](bug-2983-device-in-snapshot.md). Files cannot have capabilities. |
| 12,000 calls of `access` with `W_OK` on and below immutable inodes, by three processes | No wrong result |
| `chown -R`, `chmod -R` and `setfacl -R` of 400 files, and `ls -l` on both nodes after each | As fast as 0.4.0, in one run on a loaded machine |
| Mounts with closed standard streams, blocked and ignored signals or the umask 0777, and a second mount of a name across time namespaces | Each worked, or was rightly refused |

The fixes of bugs 226, 2340 and 2752 and the changes of the host check were only read, in part. That of 2753 was not checked.

## Leads

- With `DISKBOUND_SEED=7101`, `2553.command_matches_ordinary_calls.send` fails at step 43: `send` refuses a tree that `tar` archives. It has an empty directory that the caller may read but not search.
- A handle's first lock reads `/proc` for each thread and child of the locker. With 1,000 threads or 300 children, an open, `flock` and close took 13 to 15 ms, against 2 ms on 0.4.0.
  The same run took 8 ms without them, so the machine's load explains a part.
- Through an overlay, `chattr -a` by an owner without capabilities gives `EPERM` after a refused `chattr +a`. On ext4 it succeeds.
- By reading, `RecordSuccessor` also exempts an orphan that has only inherited an unlocked descriptor of the lock file, if another process of the node has an intact lock of it.
- By reading, `FindPredecessors` takes a host's own earlier boot for a clone if its wall clock went back across the reboot.
