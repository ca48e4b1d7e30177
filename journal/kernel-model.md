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
*first* page reads failed with EIO. That remains, and the checker accepts it. A lookup's reply
could restore the old size during a shrink, and the lower bound of the size counted a `write` that had not returned.
The model has no rename, so only a mount showed that a rename, as the next holder of the inode lock, deadlocked with a truncation's pin.

Three more wrong results each occur about once in 10,000 runs and are not fixed. The checker briefly accepted them; its review rejected that, so
such seeds fail again. An append's position is stale if its
descriptor was opened beside a peer's write, or if the push timed out behind the truncating node's dirty pages. A retired inode misses local growth.

## Lowering the size of a file with pages

| option | verdict |
| --- | --- |
| stop at a page boundary | the earlier design. Such a shrink still blocks on a read that waits for the peer, and could then discard a dirty page |
| answer that read with an error or no data | reasoned: the kernel's retry can get the page lock before the shrink |
| let a short read lower the size | reasoned: each invalidation makes the kernel discard it |
| shrink only while no peer can change the file, and serve all reads from that version | chosen |
| the same for files without pages | rejected: an `O_RDWR` handle would take the write lock after each truncation by a peer |

Three rules have no mutant yet: the pin of a shrink, that of a truncation, and the shrink for an appender. Their first mutants had no verdict
after three minutes, so the 100 seeds of `KernelSimulationTest` probably miss them.

## A killed helper

A helper that was killed during the self-test sent FLUSH from its exit, while the same descriptor table held `/dev/fuse`. Threads that use the
mount now have a table without it. A notification must hold the device, so if node and helper die together while one waits for a request, only
`umount --force` ends it. A third process could be killed too.
Killing both during the self-test left a thread in `fuse_flush` in 32 of 40 runs before, and no thread in 40 runs after.
