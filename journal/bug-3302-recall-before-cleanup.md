# Bug 3302: a node answered a recall before it had dropped the pages of its killed helper

**Found by** one failure of the coherence case `page_of_killed_watchdog_and_helper`. It then failed in 1 of 105 runs of 0868e8e6, so it is older than the changes that were being tested.

**Cause.** When the helper and the watchdog are killed together, the node invalidates its pages itself, but only once no request is running. A recall that met the dead helper ended at once,
so the peer's write could return while a mapping still showed the old contents. The window was a few milliseconds, or as long as a running request.

**Fix.** A failed drop of read-only pages waits for that cleanup (`KernelCache::DropPages`). At first every failed invalidation waited. A `rename` that drops dirty pages then
waited for itself, and gave `ETIMEDOUT` instead of `ENOTCONN` in `KillDuringDropTest`.

**Open.** The wait ends after 6 s, because the caller can itself be a running request. Beside a request that runs for longer, and for writable pages, the window remains. That has no expected failure.
A fix would tell a peer's recall from the node's own drops, and let only the former wait without limit.

**Test.** The coherence case `page_of_killed_helper_beside_a_running_request` holds the window open with a paused peer. It failed 3 of 3 runs without the fix, and passed 3 of 3 with it.
