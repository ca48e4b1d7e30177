# Bug 2557: a peer's chmod did not apply beside a local writer

**Found by** an independent model tester. While a process appended to a log, `open` and `access` on its node used the mode and owner from before a peer's
change, often 50 times in a row. The search for siblings found the same after a local `setfacl`, and for a file's bind mount.

**Cause.** Each write advances the kernel's `attr_version`, so it discards the reply to every running LOOKUP and GETATTR. `fuse_permission` then checks the old values.

**Fix.** A request that finds other permissions than the last reply first has the helper refresh them, and WRITE replies wait until the kernel shows the new
ones. See [permissions.md](../docs/internals/permissions.md#the-kernels-copy).

| alternative, none of them built | why not |
| --- | --- |
| Push each `chmod` to the nodes that have the file open. | It adds a read to every `chmod`, and misses a local `setfacl`. The push's own reply is discarded too. |
| Let the helper send a SETATTR, whose reply the kernel always applies. | That takes the inode lock, which the checking caller may hold. |
| Repeat the refresh without delaying writes. | A reply takes a round trip and a write does not, so it rarely succeeds. |

**Test.** `bug_2557_*`.

**Cost.** The first request after a change, for an inode that the kernel has cached, takes about three more round trips, unless it is a lookup of a closed file.
Writes to the file wait for about as long. The node keeps 24 bytes per inode of the kernel.
