# Bug 2060: errors, locks and changes were invisible from other hosts

**Found by** a model tester in the role of an administrator. After a checksum failure, neither `status` nor any metric showed it. Only that
node's syslog did, and no network collects it. `top` said that a node waits, but not for which file. inotify reports no peer's change.

| subject | chosen | rejected |
| --- | --- | --- |
| The source of events | A sink of the log, after the rate limit for damage. Every present and future message is covered. | A call at each of the 48 places that log a warning or an error, with typed events. |
| Counts, release and options | A record of their own before the ring, written when the log changes. It keeps the last error, which a flood of warnings would push out of the ring. | The slot: its backup already takes 437 of 472 bytes. |
| The writer's state | None. Each flush reads the 8 sectors and confirms the journal, and so cannot overwrite a successor's or a new volume's records with an old view. An idle node sends nothing. | Caching the ring, which saves one read per second while a node logs. |
| Clock skew | The observer compares the time in a heartbeat that it has just seen with its own. | Storing it, which needs a reference node. |
| The channel of `locks` and `stats` | Two unlisted extended attributes. | An ioctl, which needs an open, and so waits for the very writer that it should name. |
| Peers' waiters | The claim table, read twice, since only a record that its owner keeps rewriting is current. | A new record of waiters: a CAW per blocked lock. |
| `watch` | A `stat` per poll, and a listing when the ctime has changed. | A change log, which costs every commit a write. Renames are not paired, because a listing has no allocation ids and inode numbers are reused. |

**Test.** `tests/regression/bug_2060_no_diagnosis.py`.
