# Checking the host at mount

## Problem

An independent model tester ran the 70 open cases of 0.3.2 under three kernels. Thirteen concerned `sendfile`: 10 showed on Linux 7.3.0, and
none on Debian's 6.12.124 or 7.3.11. Bugs 116 and 907 needed a node without root or a loop device, and the first remainder of 971 needed Linux
6.6 to 6.8. A node without `CAP_SYS_PTRACE` missed the holders of lost locks. So several promises depended on the host, and nothing told the
administrator. Further workarounds were no answer, since earlier ones had caused bugs 966 and 969.

## Decision

`mount` and `probe` run `CheckHost`. On a SCSI LUN they refuse a host without the capabilities or without a `fuseblk` mount, and
`allow_unsupported_host` overrides that. On the disk server they warn, so that trials and tests run in any sandbox. The check precedes the join, so
a refused service uses no incarnations. If the `fuseblk` mount fails nevertheless, the node no longer falls back to `fuse` on a SCSI LUN.

The plan named `CAP_SYS_PTRACE` and `CAP_SYS_ADMIN`. Reading the code added `CAP_DAC_READ_SEARCH` (bug 907), `CAP_KILL` (bugs 601 and 1160), and
`CAP_SYS_CHROOT` and `CAP_MKNOD`, which the `fuseblk` mount uses. The check of `kernel.yama.ptrace_scope=3` has no test, because that setting
lasts until a reboot.

## The `sendfile` defect

Release 0.4.0 only warned, because the test machine's 7.3.0 has the defect, and test scripts with a modelled SCSI LUN would have needed the override. But a
warning prevents no wrong answer (bugs 1002 and 1243). Such a kernel is now refused on a SCSI LUN, and `tests/istgt` passes the override.
The kernel sends a READ only for a descriptor with `O_DIRECT`, which a FUSE server cannot set.

## What a host that only gets a warning refuses

On the disk server, a node without root, a loop device or a capability served everything, and could lose data (bugs 104, 110, 111, 116 and 907).

| option | verdict |
| --- | --- |
| Refuse the mount. | The demo must run in any sandbox. |
| Refuse each request of a caller whose system call the node may not read. | With Yama's `ptrace_scope=1`, that is every caller of a node without root. The test can also block, so it cannot run for each request. |
| **Refuse `MAP_SHARED`, and each open by a process whose descriptors the node may not read.** | Chosen. `allow_unsupported_host` overrides both, and the tests of the code for such callers use it. |

After a restart, the list of the previous mount's locks now also stays while a process that the node may not trace can have inherited one.

The cost: without root, SQLite's WAL mode and `numpy.memmap` get `ENODEV`, and each open takes one more read of `/proc` on another thread.
The tests are `116.shared_mapping_is_refused` and `bug_110_untraceable_caller.py`; all five fail on 0.4.0.

Left open on such a host: a private mapping can show zeros beyond the end of the file (907). A write with `RWF_NOAPPEND` can be appended if Yama hides the
caller's system call, or if an untraceable process has inherited the descriptor (110).

## How to detect the defect

| option | verdict |
| --- | --- |
| Compare the release. | The fix is a backport to two stable series, and other distributions number their kernels differently. |
| Extend `KernelSelfTest`, as planned. | It needs a mounted volume, which `probe` lacks, and it runs after the join. |
| Splice one byte at the end of the sync trigger's private file. | Chosen. The page cache returns 0 there, and a READ returns the byte. No new server was needed. |

Two things went wrong with that. libfuse printed "Software caused connection abort" in 10 of 40 checks, when the private mount ended while
its thread was receiving RELEASE. And ThreadSanitizer took that thread's separate descriptor table for a race, and forked its symbolizer. The child
inherited both the file and its connection, and the two processes waited for FLUSH until the connection was aborted. The thread's accesses are now
hidden from ThreadSanitizer.

## Tests and cost

`test_unsupported_host_is_refused_unless_overridden` in `tests/istgt` drops three capabilities and the loop devices in turn.
`1002.host_check_detects_page_cache` compares the warning with a `sendfile` on a stopped node, on 7.3.0 and on 6.12.124. The guests of `tests/lio`
now all load the loop module, where only one did. The check takes 0.9 to 3.4 ms per mount (40 runs of unoptimized builds with sanitizers), and no LUN command.

The 14 cases of `make test-sendfile` passed in three of three guests, on a loaded machine. Two runs of that target took just under 6 minutes each, including
the build and the download. All 33 cases of those seven bugs that were tried took almost 9 minutes, so the target has only those that need the guest.
