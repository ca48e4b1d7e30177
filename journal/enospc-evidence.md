# When a volume is full

## Problem

ENOSPC is permanent for most programs, so it must not be given while space is on its way back. Three of
about 200,000 simulator seeds got it with over an eighth of the volume free.

| seed, on 04221cd or just after | cause |
| --- | --- |
| 7011276 | A node freed blocks and fell silent before it had published its usage or corrected the region's hint. The round skipped silent nodes. |
| 7050383 | A takeover closed a deleted file, and its owner had not yet counted it as pending. The error came 0.07 ms after the free. |
| 7025690 | The last read before the error was lost and repeated 1.5 s later. A peer had freed space meanwhile. |

## Options

| option | verdict |
| --- | --- |
| Let the checker accept a volume that was full at any instant of the call | The last two answers are linearizable. But every wait for space begins on a full volume, so the check would miss all such bugs, the first one included. |
| Ignore the regions' hints whenever a node is silent | Fixes the first only, and reads all bitmaps: 48 GB on 400 TB. |
| Confirm the journal before the last search instead of after it | Moves the delay to the search's own last read. |
| **Wait for silent nodes, start a new round after a departure, and repeat the summary after the search** | Chosen. The repeated reads have a constant size, so they can be given a timeout of one heartbeat interval. |

The cost is that a write to a full volume waits for the takeover of a dead node, up to 16 s, where it
used to fail after about 3 s. With reservations that takeover frees the node's window, so the write may
then succeed.

One mutant, that of an overdue request taking an earlier refill's ENOSPC, is gone with this change: no
refill can now deliver a decision that old.
