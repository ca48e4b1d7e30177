# Bugs 1901 and 1902: a follower's `FIONREAD` was negative, and its `statx` size meaningless

**Found by** reading: both came with [the suspended size](shared-files.md#followers), before its release.

**Symptom.** A peer appended 20 records and synced them. After `SEEK_SET` to 100 bytes before the end, `FIONREAD` gave -17,900 instead of 100 (1901).
`statx` with `AT_STATX_DONT_SYNC` or an empty mask gave 5,836,665,117,072,165,816 instead of 9,000 (1902).

**Cause.** Both return the kernel's size without a request. Only a truncation recalled the follower key.

**Fix.**

- Each push that makes a growth durable includes the followers: `fsync`, `close`, `rename`, `link`, `fallocate`, a truncation and a synchronous write.
  That is the contract which release 0.2.0 gave for all uses of the cached size.
- The lookup of such a `statx` ends the suspension, and prevents the next until its caller has run. Only lookups of a file that a peer has grown inspect their caller.

| option for 1901 | verdict |
| --- | --- |
| A second recall, of the follower key, after each durable push | Built first. It could not tell whether a holder of the size key had become a follower, so each `close` of a shared log read the row again. `SlowAppenderKeepsTheLockFromItsOpenToItsWrite` then failed. |
| **A holder of the follower key serves recalls of the size key** | Chosen. One read and one request, and the truncation's second recall is gone too. |
| Wait only briefly for a follower | Rejected. A slow node would give the wrong answer. |
| Update all suspended sizes before any reply | Rejected. Programs could then not learn of unseen bytes through the volume, but every request of that node would wait for the writer's commit. |
| Suspend only for programs that do not use these calls | Rejected. Nothing predicts a program's calls, and a descriptor can be passed. |

**Tests.** `regression.1521.available_size_after_durable_growth`, `.cached_size_by_path` and `.followers_beside_appends.cached` all fail without the fix.
`FollowerTest.SyncAndCloseUpdateTheAvailableSize` has four mutants. `StalledFollowerDelaysNoAppend` had also required a prompt `fsync`, which contradicts the fix.
It now allows that call one lease period.

**Cost.** A durable growth waits for the followers, as in 0.3.2, and for the takeover of a dead one.

Writes per second beside a peer's `tail -f`, from `bench/shared_files.py` on modest, with verified contents. These are single runs, on 32 cores with a load of 30 to 50.

| load | 0.3.2 | before the fix | after |
| --- | --- | --- | --- |
| ingest, 128 KiB | 53 | 9,850 | 9,779 |
| log, 100 bytes | 44 | 57,415 | 48,175 |
| log with `O_DSYNC`, which gets 123 without a follower | 51 | 118 | 49 |

## What needs a kernel change

Two cases remain: `FIONREAD` beside unsynced appends, and such a `statx` of a descriptor. Let *S* be the file's size and *K* the follower's `i_size`.

1. An append that is only buffered sends no command. So no process on the follower can distinguish it from no append, and *K* is the same after both.
2. `fuse_file_llseek` sets the position *p* for `SEEK_SET` without a request, and `do_vfs_ioctl` answers `FIONREAD` for a regular file itself, with the low 32 bits of *K* - *p*.
   At *p* = 0 that must not exceed *S*, and at *p* = *S* it must not be negative. So *K* = *S* in the low 32 bits, which by step 1 fails for one of the two sizes.
3. `fuse_update_get_attr` returns *K* for such a `statx`. An old size is permitted there, so *K* must not exceed *S*. But `fuse_direct_IO`, `filemap_fault` and `copy_file_range`
   report the end of the file at *K* ([L3](kernel-limits.md#l3-three-kinds-of-access-can-see-the-old-end-of-a-file)), so *K* must not be below *S*. That contradicts step 1 too.

So both are right only if every append commits and waits for the follower, which is bug 1521: 6 MB/s instead of 900. These steps rest on knowledge of the kernel and on the tests above, not on a new reading of its source.

**Kernel change.** Revalidate the size in `FIONREAD` and in the paths of L3. The node could then leave *K* at the last known size.

The negative value is that of a local filesystem whose file ends at the last size that the follower has seen. By its source, libstdc++'s `in_avail` ignores a negative
`FIONREAD`, and Java's `available` uses `fstat`.

| answer, after 20 appends to a size of 21,000 | ext4 and 0.3.2 | now |
| --- | --- | --- |
| `FIONREAD` at 20,900, before the writer's `fsync` | 100 | -17,900 |
| the same after it | 100 | 100 |
| `FIONREAD` at 21,100, beyond the end | -100 | -100 |
| `statx` of the path | 21,000 | 21,000 |
| `statx` of the descriptor | 21,000 | meaningless |

## Exact by default, after 0.4.0

A wrong answer from plain use outweighs the writer's speed. So a follower suspends its size only with `size_suspension=on`, and otherwise gets every push.
That also ends bug 2510. `regression.1901.*` fails on 0.4.0, and the cases of bug 1521 now set the option.

**Cost.** Bug 1521 returns by default. To reduce it, a reader now becomes a watcher after four pushes, as an appender does.

| beside a peer's reader, on modest | suspended | pushes by request | pushes to a watcher, the default |
| --- | ---: | ---: | ---: |
| ingest in writes of 128 KiB, beside `tail -f` | 279 MB/s | 5.2 MB/s | 6.9 MB/s |
| log lines of 100 bytes, beside an idle descriptor | 54,446/s | 39/s | 51/s |
| round trips per write (`bench/command_costs`) | 0.0 | 18.6 | 11.1 |

The rates are single runs of `bench/shared_files.py` at a load average of up to 170, where the ingest alone reached 288 MB/s. Each write still needs a commit, the reader's poll
and its receipt, so no cheaper push comes near the suspension. It later fell to [four round trips](cheap-size-pushes.md).
