# Bug 2320: a node with projects could crash after a rejoin

**Found by** the simulator: seeds 5001074 and 5002676 ended with SIGSEGV at commit 0fe7f214, 2 of 2,700. AddressSanitizer showed a use after free.

**Cause.** `Quotas` kept the state of one session, and replaced it whenever a call came with another incarnation. It assumed that a session has no task left
when its successor commits. But a call that waits in a revoked session can continue later. It then used the freed state, or freed its successor's.

**Fix.** Each session has its own state, which is erased when `SessionManager` destroys that session.
