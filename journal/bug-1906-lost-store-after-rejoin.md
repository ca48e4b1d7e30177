# Bug 1906: a load saw the node's own lost store after its rejoin

**Found by** the simulator's seed 180, on a branch whose join has one more read. Other branches pass that seed.

**Symptom.** A node with a dirty page paused during a size query, and was taken over. Just after its rejoin, a load returned the store that the takeover had lost.

**Cause,** from the trace and by reading. A drop waits for the size mutex, whose holder was waiting for the next session. The rejoin waits for the drop
for only one heartbeat interval, because on real mounts the watchdog has invalidated expired pages by then. The simulator has no watchdog.

**Fix.** If the mutex is held when a kernel inode is retired, its pages are invalidated without it.

**Test.** `PageReadTakeoverTest.RunningSizeUpdateKeepsNoLostStoreUntilTheRejoin`, with the mutant `retired_pages_skip_size_mutex`.

**What remains.** In the same situation, the clean pages of a file that is not retired depend on the watchdog alone, so a simulator seed can still report a stale load.
