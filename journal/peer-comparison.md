# Measuring against OCFS2 and GFS2

- `diskbound bench` needs all mounts in one process. One copy per guest would work in its own
  directory and read its own files, which is the peers' best case and not the lab's. So
  `tests/lio/node_load.cc` reuses the benchmark's file calls and contents, one process per guest.
- The peers cannot use the disk server, and Diskbound cannot use virtio-blk. The LIO LUN serves all
  three, but its emulated target gave only about 730 commands/s on a busy host, and Diskbound
  published 7 to 39 tiles/s there. The memory disks take the target out of the measurement.
- Sixteen simultaneous OCFS2 mounts failed once with ENOTCONN. They are serial now.
- A wrong assumption: that a guest can time itself. One OCFS2 run reported a latency of 590 s inside a
  run of 330 s. The likely cause, not confirmed, is the TSC calibration at boot, which logs failures
  on a busy host. Rates now use the host's clock, and each line shows both clocks.
- Wrong too: that 16 mostly idle guests would tolerate a shared host. At load averages of 50 to 80,
  Diskbound's publish rate went from 214 to 709 between runs of one binary. The runs are below.

## The first figures, from an overloaded host

The host was a shared 32-core virtual machine with a load average between 22 and 129.

Operations per second for the cluster, with `--disk memory`, one run each, timed by the host's clock:

| filesystem | host load | publish | staged | create | read | unlink |
| --- | --- | --- | --- | --- | --- | --- |
| Diskbound | 47–54 | 443 | 425 | 1,019 | 1,597 | 1,416 |
| GFS2 | 22–24 | 48 | 20 | 57 | 189 | 51 |
| ratio | | 9.3 | 21 | 18 | 8.4 | 28 |

Diskbound missed its target of 20 times the better peer on publish and create, and met that of
being ahead on read and unlink. During publish and create its guests were 5 to 8% idle, so the
emulated CPU limited it. GFS2's were about 90% idle.

The other 10-second runs were timed by the guests' clocks. These can be wrong when a guest boots on
a busy host: one discarded OCFS2 run measured a latency longer than the whole run.

| disk | filesystem | host load | publish | staged | create | read | unlink |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memory | Diskbound | 48–56 | 709 | 546 | 939 | 1,889 | 1,129 |
| memory | Diskbound | 60–79 | 214 | 95 | 237 | 222 | 206 |
| memory | GFS2 | 70–80 | 33 | 22 | 30 | 147 | 12 |
| memory | OCFS2 | 63–74 | 1.6 | 3.8 | 2.5 | 10 | 11 |
| memory | OCFS2 | 121–129 | 3.2 | 5.8 | 2.3 | 17 | 7.7 |
| lio, 4-CPU target | Diskbound | 34–44 | 39 | 38 | 70 | 167 | 71 |
| lio | Diskbound | 93–113 | 13 | 2.2 | 7.0 | 19 | 5.1 |

One more GFS2 run failed, with ESTALE from `rename`. No 16-node run of a peer on `lio` was completed,
so there is no comparison on that disk. There, Diskbound sent 39 SCSI commands per publish, 25 per
create, 8.5 per read and 23 per unlink, heartbeats included, to an emulated target that executes
one compare-and-write at a time. Those rows are from an in-kernel backstore, which Diskbound
[refuses](../docs/manual/scsi.md#linux-lio); `--disk lio` uses a user-space backstore and had not been measured.

## The repeat on an idle host

The last section has the figures, for commit 0c92013. 24 GiB of the host's memory was touched first,
because the first page fault on each page is slow on these virtual machines. The runs were measured in
pairs, in this order. The last column is the time that the host's virtual CPUs waited for physical ones.

| runs | wall time | CPU time | wait |
| --- | --- | --- | --- |
| Diskbound 1, GFS2 1 | 191 s | 1,499 s | 28.0 s |
| OCFS2 1, Diskbound 2 | 156 s | 1,373 s | 6.3 s |
| GFS2 2, OCFS2 2 | 234 s | 1,123 s | 7.3 s |
| Diskbound 3, GFS2 3 | 164 s | 1,417 s | 4.4 s |
| OCFS2 3, Diskbound on `lio` | 165 s | 1,241 s | 6.0 s |
| GFS2 and OCFS2 on `lio` | 265 s | 1,209 s | 60.5 s |

- The overloaded host had understated the peers' reads: GFS2 went from 189 to 660 and 793 per second,
  while Diskbound stayed near 1,600. The read ratio fell from 8.4 to 2.3. The publish ratio rose from 9.3
  to 13, but both the code and the host changed, so that is not a measured gain of the code.
- Diskbound's publish rate still rose by 26% from the first run to the third, in the order of falling
  wait. Three runs do not show whether the wait is the cause.
- GFS2's `ESTALE` from `rename` recurred in one of four runs, so host load does not explain it. Its cause
  was not investigated, and the run was not replaced.
- A publish costs Diskbound about 24 ms of emulated CPU (16 busy guests at 669 per second). Twenty times
  GFS2 needs 16 ms. The guests were not profiled.
- On `lio` Diskbound's guests are about half idle, which points to the emulated target as the limit. The
  target's CPU use was not measured. The peers' `lio` runs had the longest wait, 5% of their CPU time,
  which may favour Diskbound. OCFS2's was stopped after 107 s, when the machine's time ran out.

## Each run, against the targets

### `--disk memory`

| filesystem | run | publish | staged | create | read | unlink | publish p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Diskbound | 1 | 616 | 509 | 1,403 | 1,555 | 1,522 | 0.21 s |
| | 2 | 669 | 591 | 1,359 | 1,642 | 1,675 | 0.19 s |
| | 3 | 774 | 605 | 1,297 | 1,675 | 1,704 | 0.18 s |
| GFS2 | 1 | 48 | 27 | 100 | 660 | 52 | 12 s |
| | 2 | 52 | 24 | 67 | 793 | 47 | 6.6 s |
| | 3 | failed: `ESTALE` from `rename` | | | | | |
| OCFS2 | 1 | 12 | 17 | 4.9 | 105 | 31 | 14 s |
| | 2 | 9.8 | 15 | 4.2 | 101 | 26 | 14 s |
| | 3 | 9.8 | 17 | 6.2 | 99 | 31 | 14 s |

GFS2 is the better peer on every workload.

| Diskbound's rate over GFS2's | publish | staged | create | read | unlink |
| --- | --- | --- | --- | --- | --- |
| medians | 13 | 23 | 16 | 2.3 | 34 |
| Diskbound's worst run, GFS2's best | 12 | 19 | 13 | 2.0 | 30 |
| target | 20, **missed** | | 20, **missed** | above 1, met | above 1, met |

Commit c948efb ran alone on another such host, in three runs: publish 506–581, staged 471–490, create
1,155–1,181, read 1,252–1,465 and unlink 1,074–1,423. That is about a fifth less on every workload. The peers
did not run there, so it gives no ratio, and does not show whether the host or the code is slower.

### `--disk lio`

Diskbound misses the targets for publish, create and read. docs/manual/peers.md has the single run.

## Results of 0.2.0

Operations per second for the cluster, from one run on a 32-core AMD EPYC virtual machine, with both disks measured concurrently.
The guests are emulated, so rates and ratios may differ on hardware. **GFS2's rows are from earlier runs**, because this one
ended with `ESTALE` from `rename` on both disks.

| disk | filesystem | publish | staged | create | read | unlink | publish p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `memory` | Diskbound | 613 | 528 | 1,348 | 1,480 | 1,796 | 0.25 s |
| | GFS2 | 48–52 | 24–27 | 67–100 | 660–793 | 47–52 | 6.6–12 s |
| | OCFS2 | 11 | 20 | 5.9 | 121 | 27 | 14 s |
| `lio` | Diskbound | 188 | 146 | 320 | 450 | 354 | 0.84 s |
| | GFS2 | 43 | 16 | 90 | 460 | 48 | 7.4 s |
| | OCFS2 | 12 | 16 | 5.3 | 111 | 26 | 14 s |

Each filesystem reads only the tiles that it published, so the peers' read rates come from 1 to 2 s.
