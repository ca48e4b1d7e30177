# Bug 3622: the position after an append during a rejoin is wrong

**State:** open. The data is stored correctly.

**Found by** an independent model tester.

**Symptom.** A node with an `O_APPEND` descriptor is paused and taken over, and a peer appends. The node's first append after the pause leaves the position 101 instead of 201.

**Cause.** The kernel takes the position from its size before any request, and no peer pushes a size to a node that it has taken over.

**Why it stays.** The reply to a WRITE has no offset. The node could only fail the append with `EINTR`, after which stdio discards its data, as in [bug 225](bug-225-append-position.md).

No other reply helps. The position becomes the old size plus the reply's count, and the kernel rejects a count above the request's. A count of 0 makes most programs fail.
The node cannot correct the position afterwards either: the kernel stores it after the reply, and the program can read it at once without a request. Nor can the size be right in time, because the call can start while the node is still paused.

**Test.** `tests/regression/bug_3622_append_position_after_rejoin.py`, an expected failure.
