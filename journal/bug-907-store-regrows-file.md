# 907: a store regrew a truncated file

**Found by** an independent model tester, on a mount without root.

**Cause.** Without `open_by_handle_at`, the helper needs some process's descriptor to lower the kernel's size. A mapping whose descriptor is closed offers none. The kernel kept its size, and wrote back the whole last page.

**Fix.** The node cuts every writeback at the file's size, under the write lock.

**Left.** Such a mapping can show zeros beyond the end of the file, instead of SIGBUS.

**Test.** `tests/regression/bug_907_store_regrows_file.py`, which fails on 9daeea5.

## Since 0.4.0

On a SCSI LUN, [the host check](host-check.md) refuses a node without `CAP_DAC_READ_SEARCH`, which `open_by_handle_at` needs. The zeros remain
possible on the disk server and with `allow_unsupported_host`, and the node then warns.

## After 0.4.0

The shared mappings of a node without `CAP_DAC_READ_SEARCH` [are refused](host-check.md#what-a-host-that-only-gets-a-warning-refuses) on the disk server too.
