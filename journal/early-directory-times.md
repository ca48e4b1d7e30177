# Advancing a directory's times beside the entry's intent

## Problem

Through 64 mounts, the lab's load had a median of 23 ms on modest and 76 ms on slow, with half of the CPU idle if the nodes did not poll. So round trips set the latency,
and the p99 is that of tiles in directories that are new, or new to their node. On real mounts with a latency of 20 ms, such a tile took 11 to 17 round trips instead of 9.

Since [bug 968](bug-968-directory-time-after-crash.md), a change reads its directory's times after its other intents have landed, and swaps them in a further round trip if they are due.
They are due if they are observed or a second old, which holds for 40% of the lab's tiles and for every new directory. In a directory without a key, a user other than root
also reads the permissions again in the first of those round trips.

## Options

| option | result |
| --- | --- |
| Swap the cached times beside the entry, without a read | Not built. A busy directory's cached times look old on most nodes, so about every second tile at the peak would waste a CAW. |
| Read the times beside the entry's intent, and swap them next | Not built. It saves one round trip, and needs no hint. |
| **Read them beside the lookup, and swap them beside the entry** | Chosen. It saves two, and a read that finds them due replaces the later one. |
| **Acquire the directory's key beside the lookup, instead of at the create** | Chosen. Without it, the read of the permissions would keep one of those two. |
| Always advance the times while CAWs do not queue | Not built. It would save one round trip of the median for a CAW per change, and nothing at the p99. |
| Five times the rate of keys at creates | The same figures on slow: that limit is not reached. |
| A key's row at every miss, now that key writes are no CAWs | At the peak, 16.7 reads per tile instead of 17.5, 46% more key writes, and the same rate. Not kept. |

An intent on the times is right whenever it is placed, since it commits with the entry. Only the decision to leave them unchanged needs the late read, so a prefetch that
shows recent times, and a miscompare, both fall back to that. A change of two directories places no early intent, because their order prevents a deadlock.
A node on a congested LUN does not prefetch. With read leases or without call counters there is no path walk, and so no prefetch either.

## Gain

Round trips on real mounts with a latency of 20 ms, as an unprivileged user six directories deep:

| call | before | after |
| --- | --- | --- |
| first create in a directory that the node has just made | 5 | 3, or 4 if the key is late |
| first create in a peer's directory | 6 | 4 to 5 |
| create in a known directory with old times | 5 | 3 |
| create in a known directory with recent times | 4 | 4 |

Single runs in virtual time of `lab_load --cold-directories --initial-tiles 64 --warmup 0`, with 64 nodes. The two changes were not measured apart.

| load | before | after |
| --- | --- | --- |
| the lab's on slow, 10 s: p50; p99, ms | 75.0; 155.5 | 66.3; 131.0 |
| the lab's on modest, 10 s | 18.7; 30.4 | 17.2; 27.8 |
| the peak on modest, first 3 s: tiles/s | 12,611 | 12,447 |
