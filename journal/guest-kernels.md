# Debian's kernels, and a mount without root

Guests of `tests/coherence/run_in_guest.sh`, emulated on a 32-core host with a load average of 50 to 180, with the node of cf79f42. The cases ran
with `--lease-seconds 12 --timeout 400`, and `page_of_evicted_node` passed separately as root on both kernels.

| guest | coherence cases | the 168 POSIX tests |
| --- | --- | --- |
| 6.1.0-61 | 37 pass; 19 refuse `MAP_SHARED` and 1 `RWF_NOAPPEND`; `syncfs_durability` excluded | 145 pass, 19 skipped, 3 fail, 1 unfinished |
| 6.12.124 | 57 pass; `syncfs_durability` is wrong | 158 pass, 2 skipped, 7 fail, 1 unfinished |
| 6.12.124, uid 65534 | 56 pass; `umount_durability` needs root; `syncfs_durability` excluded | not run |

- Linux 6.12 sets `sync_fs` only for virtiofs. The manual had named only 6.1.
- Five `LostLockTest` runs failed after a Python holder was not ready within a minute, and took 230 to 300 s. Python starts in 1.4 s in an idle guest, but
  the waiting holders each ran `sleep 0.05` in a loop. They now block on a lock. At a load average of about 100, the two largest tests took 55 and 60 s
  before and 28 to 40 s after. All ten pass on 6.12, and on 6.1 the eight that need no `MAP_SHARED`. A load of 150 was not tried again.
- The four `KillDuringDropTest`s failed on 6.12 before any kill, because the drop found no dirty page. FUSE sets `BDI_CAP_STRICTLIMIT`, and a new mount's
  dirty threshold is 0. A trace showed background writeback cleaning 248 of the 256 pages, and the renaming thread the rest before its request. The test now clears
  the mount's `strict_limit`, and all four pass. Wrong guess: that the 2 s lease lets the pages expire first.
- The unfinished test was sqlite, whose guests were ended while it ran. Alone it passes in 92 s on 6.1 and 78 s on 6.12.
- The rsync test failed on 6.1, whose tmpfs has no user attributes. With the guest's `/tmp` on ext4 it passes there, in 148 s.
- One boot of 6.12 panicked with `int3` in `sched_clock_idle_wakeup_event`, before any module was loaded.
- Without root, `cluster up` gave mounts that nobody could write to, because root owned the root directory.

## The timeouts in large_write_atomicity

Three nodes write 16 MiB each to one file. The last one's wait timed out after a lease period, although the lock was moving between its peers. With
`--bandwidth 6M` and a 4 s lease, 4876f56 fails one write in each of three rounds on the host. After 32fa515, which times out only without progress, none
fails. The guests' own failure did not recur, so it is only inferred to be this one.

## The costs of file keys, measured again

On the host, with cf79f42; key-table.md has the first measurements.

| figure | result |
| --- | --- |
| CAWs per publish from one thread, modest | 4.07 with `O_WRONLY`, which takes no key, and 4.10 with `O_RDWR` |
| first `open` at 20 ms of latency, three runs beside 6eb1039 | 61.1 to 62.5 ms against 40.8 to 43.1, so one round trip; a second `open` takes 41 |
| ingest beside a tailing reader | inconclusive under this load: 129 to 335 MiB/s alone, 124 to 299 with `read`, 211 to 338 with `sendfile` |
