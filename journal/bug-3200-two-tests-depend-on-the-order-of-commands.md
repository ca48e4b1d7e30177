# Bug 3200: two tests rejected right results once the nodes' background reads had shifted

**Found by** the tests in virtual time, after the fixes of quotas and tree removal had added background tasks to each session.

| test | what it rejected | why that is right | correction |
| --- | --- | --- | --- |
| `SpaceWaitTakeoverTest`, read 33 | `ENOSPC` | The delayed read was a background task's. The write had returned before the peer deleted anything, so the volume was full. | If the write returns before the unlink, the test requires `ENOSPC` and goes on to the next read. |
| `DuplicateNameTest`, seed 155 | a rejoin without a fault | The refused mount had replaced the winner's registration, as the page of safety rules describes. In the other seeds that precedes the winner's first heartbeat, from which the checker counts. | `RejoinChecker` knows that cause: two running processes with one initiator. |

No seed, limit or workload has changed. The nodes of the random seeds never share an initiator.
