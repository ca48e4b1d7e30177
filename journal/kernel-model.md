# A model of the kernel in the simulator

**Problem.** `KernelCache` ran only under real mounts, where a race cannot be replayed. Two wrong answers were known: the position of an append
after a peer's truncation, and EIO for a page read that raced with a truncation and an extension.

**The model** follows the FUSE client function by function: page locks, readahead and its synchronous retry, short reads, `attr_version`,
`FUSE_NOWRITE` and the inode lock. Each step of a thread is delayed by up to 10 ms. Its threads run on the node's runtime, so a pause stops the
whole machine. It has one file, and no `O_TRUNC`, asynchronous I/O, hole punching or pinned user pages. The checker treats each cell and its
presence as a regular register. It runs beside a seed's other simulation, so older seeds keep their workloads.

| version | failing seeds | causes |
| --- | --- | --- |
| before | 57 of 300 | 26 append positions, 13 page reads with EIO, 7 stale sizes, 1 stale load; 10 were the checker's own, which did not expect the lost-write mark. It then also checked concurrent appends, which FUSE cannot get right |
| shrinks pin the contents | 29 of 1,000 | a truncation waited for a shrink, whose writeback it had suspended; writeback used a handle that a takeover had failed, and so lost the stores of a newer one |
| both fixed | 10 of 1,000 | `has_writable_pages` outlived the lock; `lseek` during a local truncation |
| those fixed | 1 of 1,000 | the checker counted a store through a descriptor that a takeover had failed |

Of 3,000 further seeds, 11 failed: a truncation to the current size pushed nothing, a read repeated a shrink that a truncation refused, and five
*first* page reads failed with EIO. The checker accepted that at first. A lookup's reply
could restore the old size during a shrink, and the lower bound of the size counted a `write` that had not returned.
The model has no rename, so only a mount showed that a rename, as the next holder of the inode lock, deadlocked with a truncation's pin.

Three more wrong results each occurred about once in 10,000 runs. The checker briefly accepted them; its review rejected that.
An append's position was stale if its
descriptor was opened beside a peer's write, or if the push timed out behind the truncating node's dirty pages. A retired inode missed local growth.

## Lowering the size of a file with pages

| option | verdict |
| --- | --- |
| stop at a page boundary | the earlier design. Such a shrink still blocks on a read that waits for the peer, and could then discard a dirty page |
| answer that read with an error or no data | reasoned: the kernel's retry can get the page lock before the shrink |
| let a short read lower the size | reasoned: each invalidation makes the kernel discard it |
| shrink only while no peer can change the file, and serve all reads from that version | chosen |
| the same for files without pages | rejected: an `O_RDWR` handle would take the write lock after each truncation by a peer |

## Pinning every shrink

The rejection in the last row was wrong. In seed 70010072 on 4876f56, a peer's synced write was replaced by zeros. By reading, a truncation had pinned an
earlier shrink that had no pin, which hid it from the check that fails such a read. Verdicts below without a number are reasoned.

| option for a file without pages | verdict |
| --- | --- |
| fail the read until the shrink has the page lock | the kernel repeats a read once or twice, and the faulting thread is first in the queue |
| let the truncating peer's lock serve as the pin | a page that is read under it can become dirty |
| pin, but only at the next `lseek` or page read | 1 of 10,000 runs failed, through the checker's own error. But `size_after_truncation` failed on mounts: `FIONREAD` and `statx` without sync see the old size |
| pin during the push, and give up the page key and the lock afterwards | chosen. Each `O_RDWR` holder takes the write lock once per shrink |
| no pin for size 0, where every page is beyond the size | chosen too, so that lock files and log rotation do not pay that |

| option for an append's position | verdict |
| --- | --- |
| the push waits 500 ms for the pin | the earlier design. A truncating peer with dirty pages releases its lock only after the push, so that wait always timed out |
| fail or shorten the append | programs take either for a full disk or a broken pipe |
| a helper thread holds the inode lock, in a SETATTR that the node delays | chosen |
| no size key for an appender that opens a contended file | the earlier design: its positions stayed stale until it closed |
| that open takes the write lock first, and then the key | chosen: nodes in the queue still get no pushes |

A lookup's reply carries the upper bound of the size, so it now waits for a running shrink, and a reply that the kernel certainly discards no longer raises that bound.

The checker accepts no failed page read any more. It checks append positions after synced writes too, and accepts a lost write or store only if the next
`fsync` or `close` of its descriptor fails. 14,000 runs then gave 3 failures, of two further kinds:

- A takeover failed an `O_RDWR` handle that had no pages, so its kernel inode was not retired. It later stored into a page that a new descriptor had read, whose `fsync`
  failed. Every file whose handles a takeover fails is now retired.
- `fsync` skipped its push because it found the size of the previous `fsync`, although the file had been truncated and extended since.

## A killed helper

A helper that was killed during the self-test sent FLUSH from its exit, while the same descriptor table held `/dev/fuse`. Threads that use the
mount now have a table without it. A notification must hold the device, so if node and helper die together while one waits for a request, only
`umount --force` ends it. A third process could be killed too.
Killing both during the self-test left a thread in `fuse_flush` in 32 of 40 runs before, and no thread in 40 runs after.
