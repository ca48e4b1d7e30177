# Bug 1543: the node ignored capabilities

**Found by** running restic with `CAP_DAC_READ_SEARCH` and without root. It omitted other users' private directories.

**Cause.** The kernel accepted the call. The node checked again, and gave privileges only to uid 0.

**Options.** Skipping the node's check whenever the kernel makes one would lose the check of the committed version, and leave the client
library's paths unchecked. Trusting `CapEff` alone would let anyone gain every capability with `unshare -U`.

**Fix.** When a check would fail, the node reads the caller's capabilities and id maps from `/proc`, and applies Linux's rule for each
capability. A call that needs none pays nothing. Without `default_permissions` they do not count, because `access` and io_uring use other
credentials than `/proc` shows, and no check by the kernel would catch that.

**Test.** `bug_1543_capabilities.py`, and the variant `capabilities` of `bug_2020_random_permissions.py`.
