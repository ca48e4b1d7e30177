# Debian's kernels, and a mount without root

Guests of `tests/coherence/run_in_guest.sh`, emulated on a 32-core host with a load average of 50 to 180, with the node of cf79f42. The cases ran
with `--lease-seconds 12 --timeout 400`, and `page_of_evicted_node` passed separately as root on both kernels.

| guest | coherence cases | the 168 POSIX tests |
| --- | --- | --- |
| 6.1.0-61 | 37 pass; 19 refuse `MAP_SHARED` and 1 `RWF_NOAPPEND`; `syncfs_durability` excluded | 145 pass, 19 skipped, 3 fail, 1 unfinished |
| 6.12.124 | 57 pass; `syncfs_durability` is wrong | 158 pass, 2 skipped, 7 fail, 1 unfinished |
| 6.12.124, uid 65534 | 56 pass; `umount_durability` needs root; `syncfs_durability` excluded | not run |

- Linux 6.12 sets `sync_fs` only for virtiofs. The manual had named only 6.1.
- Five `LostLockTest` runs failed after a holder was not ready within a minute. They took 230 to 300 s; on 4876f56 and a less busy host, the
  same tests passed in 20 to 42 s.
- The four `KillDuringDropTest`s fail on 6.12 before any kill: their rename returns, and no blocked call is seen. **Unexplained.** Wrong guess: that the
  2 s lease lets the pages expire first. They also fail with 10 s.
- The rsync test failed on 6.1, whose tmpfs has no user attributes. It passes with the guest's `/tmp` on ext4.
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
