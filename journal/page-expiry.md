# Cached pages at the end of an incarnation

**Problem.** A closed journal voids a node's page keys, but its kernel serves mappings and `sendfile` without asking anybody. On 4876f56, a load
returned the old contents after a peer's `fsync` in all four `page_of_*_node` cases: evicted while cut off, stopped, killed and terminated.

## Eviction, and a join under the same name

A node drops its pages 13 s after its last heartbeat, which only a failure detector's 16 s covered.

| option | verdict |
| --- | --- |
| every `evict` waits 16 s | it would then be no faster than doing nothing |
| wait if the victim has any key | nearly every node has directory keys |
| a flag in the slot | the first page read would wait for a heartbeat, in both copies of the slot |
| **one more key, `kKernelPagesKey`** | chosen; no format change |

The key costs a CAW and a read of the slot before the first page, and stays for 20 to 40 s after the last file with pages. Without that read, an
evicted node that has not noticed it fills its cache again (`MUTATE_NO_SLOT_READ` in `spec/kernel_pages.pml`). The node's own rejoin was a third route: it closed
the old journal while the drops were still running, and left writable pages until afterwards.

**The price.** `evict` cannot know the age of the last heartbeat. Run on a dead node that had pages, it restarts the 16 s, so peers' calls can time out.

## A stopped or dead node

The helper outlives the node, and could invalidate for it. But a second fault needed a third process. A helper thread that is killed inside a
notification waits uninterruptibly for writeback, and its reference to `/dev/fuse` keeps the kernel from aborting the connection.

| option | verdict |
| --- | --- |
| the kernel's request timeout | Debian 12's kernels lack it, and calls must outlast an outage of the LUN |
| make the notifications on a descriptor that does not count | every clone counts (`fuse_dev_release`) |
| **a watchdog process, which has both jobs** | chosen |

An invalidation stops at the first page that is locked for a read, and a stopped node answers none. The watchdog splits each range that takes
5 ms, for up to 1,024 blocked calls. The first version left the pages of a terminated node, which had not learned the watchdog's id and so
unmounted without waiting for it.

What remains needs pages that expire in the kernel: a paused virtual machine, a frozen cgroup, or all three processes killed.

## Not covered

A peer that cannot read a node's slot for 16 s takes it over in the backup, although the node's own heartbeats succeed. That route waits for a
read lease, but not for pages, which stay until the node notices the takeover. This is from reading the code.

## SIGTERM

A terminated node released its write locks without writing dirty pages back, so stores were lost and the file had no mark (`store_before_termination`).
It now writes them back first, for up to a lease period.
