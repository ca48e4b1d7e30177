# Bug 3983: the kernel checker required the size of an append's abandoned attempt

**Found by** simulator seed 600008544. It is an error of the checker, which release 0.4.0 has too. The node behaved correctly.

**Symptom.** `kernel.size_query #234 on node-0 finds a stale size, which excludes cell 11`.

**Cause.** A node paused during an append to a file of 18 cells. A peer took it over, and truncated the file to 10 cells. The resumed node chose cell 18 under its lost incarnation,
rejoined, and repeated the append at cell 10. `lseek` then returned the correct size of 11 cells. The checker had discarded the first attempt's value, but not its size of 19 cells,
which it required after the successful `close`.

**Fix.** The checker discards both. An append takes effect once, at the end of the file, as POSIX requires of `O_APPEND`. The last attempt's size is still required, and that of an earlier
attempt is no longer accepted once the append has returned.

**Test.** The seed is in `PreviouslyFailedSeedTest`.

**Cost.** None for the product.
