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

Nothing replaced a killed watchdog at first. A load was then stale after the node was stopped or killed, or the helper killed: three
coherence cases, all wrong before and right now. Each process has a copy of the registered pages.

| option | verdict |
| --- | --- |
| the node stops when its watchdog ends | it fails every program, and another process must still invalidate |
| **the helper forks a new watchdog; a node whose helper has ended invalidates by itself** | chosen |

## A takeover in the slot's backup

A peer that cannot read a node's slot for 16 s takes it over in the backup, although the node's own heartbeats succeed. The journal was closed
while the pages were cached. The reverse had the same result: a node that heartbeats only in its backup, which the peer cannot read.

| option | verdict |
| --- | --- |
| only wait for the key, as `evict` does | not enough: the owner's heartbeats keep extending its pages' validity |
| count only heartbeats in the slot's sector, as read leases do | one damaged sector would block every page fault |
| **that wait, and a heartbeat counts only after a later read of both sectors shows the slot live** | chosen; no format change |

It costs a node with pages two reads a second, and a takeover one. A dead node with pages and a damaged slot sector is recovered after 32 s.

Two combinations of faults were then found by reading, and reproduced in `FileKeysTest`.

**No shared sector.** The peer cannot read one of the slot's sectors, and the owner cannot read the other, so it never saw its takeover. To the owner, that
looks like one damaged sector.

| option | verdict |
| --- | --- |
| no pages, or a rejoin, while either sector is unreadable | one damaged sector would block every page fault, or lose locks |
| a request, or a mark in the key list | a third fault hides that too, or the recovery must wait for a damaged sector |
| a new flag in the journal | a format change |
| **the recovery first sets the journal's `abort_horizon` to its maximum** | chosen: no recovery ends without writing that sector |

It costs each recovery a read and a CAW. The owner reads its journal only while a sector does not show it live. The mark precedes the read of the key, and does
not depend on it: otherwise an owner could store the key and find its journal unmarked between that read and the closing.

**A backup heartbeat without a new report** landed between the detector's last read and its CAW. The recovery compares only `heartbeat_count` there, and did not wait.

| option | verdict |
| --- | --- |
| every recovery of a node with pages waits | 32 s instead of 16 s after an ordinary crash |
| the detector compares the backup's image after its CAW | any other node may already be recovering the slot |
| **a backup heartbeat counts from when its report was first sent** | chosen: a detector has either waited 16 s since it saw that count, or the recovery finds a higher one |

Page faults now wait if a node's slot sector fails and its reports also stall for 13 s. `spec/kernel_pages.pml` has one sector per slot, and covers neither case.

## What needs a kernel change

Pages are stale if none of the three processes could run: after a paused virtual machine or a frozen cgroup resumes, until the watchdog is scheduled, or
permanently if all were killed at once. In Linux 6.12, a load through a present page table entry does not enter the kernel. A fault on a cached page does
not enter FUSE either: `fuse_file_vm_ops` (fs/fuse/file.c) uses `filemap_fault` and `filemap_map_pages`, which test only that the folio is up to date.
FUSE has timeouts for entries and attributes, but none for pages, and `fuse_abort_conn` (fs/fuse/dev.c) ends requests without invalidating any. Only
a running process can send `FUSE_NOTIFY_INVAL_INODE`, and nothing orders it before the programs that resume with it.

## SIGTERM

A terminated node released its write locks without writing dirty pages back, so stores were lost and the file had no mark (`store_before_termination`).
It now writes them back first, for up to a lease period.
