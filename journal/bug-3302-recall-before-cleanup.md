# Bug 3302: a node answered a recall before it had dropped the pages of its killed helper

**Found by** one failure of the coherence case `page_of_killed_watchdog_and_helper`. It then failed in 1 of 105 runs of 0868e8e6, so it is older than the changes that were being tested.

**Cause.** When the helper and the watchdog are killed together, the node invalidates its pages itself, but only once no request is running. A recall that met the dead helper ended at once,
so the peer's write could return while a mapping still showed the old contents. The window was a few milliseconds, or as long as a running request.

**Fix.** A failed drop waits for that cleanup (`HelperProcess::WaitForCleanup`), unless it belongs to a request that has been abandoned. The node abandons its running requests two heartbeat intervals after the helper's exit.
A peer that takes the write lock recalls the page key afterwards, so writable pages are covered too.

| failed attempt | result |
| --- | --- |
| Every failed invalidation waits. | A `rename` that drops dirty pages waited for itself, and gave `ETIMEDOUT` instead of `ENOTCONN` in `KillDuringDropTest`. |
| Only drops of read-only pages wait, for up to 6 s. | Beside a longer request, the mapping still showed old contents. A page read that waited for the peer's write lock also closed a cycle: write, recall, cleanup, page read. With a lease period of 4 s, that write then gave `ETIMEDOUT`, in 1 of 7 runs of the coherence cases under load. |

**Cost.** The peer's call waits for up to two heartbeat intervals. The dying node's slower requests fail instead of finishing.

**Tests.** The three cases of `regression.3302.*` fail with the second attempt. One forces the cycle. The coherence case `page_of_killed_helper_beside_a_running_request` fails without any wait.
