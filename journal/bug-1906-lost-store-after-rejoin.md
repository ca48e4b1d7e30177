# Bug 1906: a load saw the node's own lost store after its rejoin

**Found by** the simulator's seed 180, on a branch whose join has one more read. Other branches pass that seed.

**Symptom.** A node with a dirty page paused during a size query, and was taken over. Just after its rejoin, a load returned the store that the takeover had lost.

**Cause,** from the trace and by reading. A drop waits for the size mutex, whose holder was waiting for the next session. The rejoin waits for the drop
for only one heartbeat interval, because on real mounts the watchdog has invalidated expired pages by then. The simulator has no watchdog.

**Fix.** Once the pages have expired or the session has ended, a drop also invalidates them without the mutex.

The first fix did that only for a retired kernel inode. The clean pages of other files then still depended on the watchdog alone.

**Test.** `PageReadTakeoverTest.RunningSizeUpdateKeepsNo*`, with the mutant `expired_pages_skip_size_mutex`.

**Cost.** One more call of the helper per file with pages at a takeover.
