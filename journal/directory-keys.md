# Directory keys

**Problem.** The kernel cached no names, so a publish walked its path three times, at two reads per component for an ordinary
user. Six directories deep, 36 of a tile's 48 reads and 18 of its 27 FUSE requests went to path walks.

## Keys or leases

| | keys (prototype, measured) | 50 ms leases (reasoned) |
| --- | --- | --- |
| clock assumption | none between hosts | rates within 10% |
| reads per tile at 9 tiles/s; at peak | 13 to 19; 9 | at least 14; about 8 |
| changing a cached directory | 120 ms, 2 CAWs per holder | 90 ms, 2 CAWs |
| the same with a dead holder | 16 s | 90 ms |

Keys were chosen, because they also work in virtual machines, whose clocks can stop. In the prototype, on one node and flash,
keys alone took a tile from 902 to 823 µs of the node's CPU (994 to 1,213 tiles/s), and kernel entries to 406 µs (2,370 tiles/s).
Waiting for a stopped holder inside the kernel's directory lock stalled other tiles for 15.5 s, and outside it for 21 ms.

Two shortcuts failed there. Invalidating an entry needs the parent's kernel lock, so crossed renames deadlock. Answering ESTALE
instead of waiting for the entries' expiry failed 272 calls through descriptors in 10 s, without any takeover.

## Differences from the prototype

| prototype | here | why |
| --- | --- | --- |
| keys stored by plain writes, at the fourth lookup, released after 10 s | by CAW, a row per 64 misses or 10 s, released after 5 minutes | at 9 tiles/s over 1,000 directories, its policy costs up to 2 commands per tile, and CAWs limit the main job. The bound is now 3/64 + 2/90 = 0.07 |
| an acquisition reads the inode and the name's leaf | only the inode; a later lookup supplies the name | every covered change has an intent on the inode, since a rename advances the change time |
| a change commits only if nobody is listed | or if each listed peer serves a recall while the intents stand | a Bloom filter's false positive would block the change for ever |
| entries last 20 ms | an eighth of the key's age, up to 200 ms | tiles are 110 ms apart at the lab's rate, and a short-lived directory should not wait at `rmdir` |
| a release gives up on an unstarted timeout after 200 ms | it waits | waiting only costs time, and removes a state |
| a release confirms the journal | the served entry stays unconfirmed until any later confirmation | one round trip less per recall |
| a claim after 200 ms | after a failed second attempt | a claim makes all 64 nodes poll every 5 ms, for 16 s beside a dead holder |
| each FUSE handler validates its path | `RunCall` does | no handler can forget it, and the simulator runs it |
| a changed suspect node id is retired, so its descriptors fail for ever | each thread is refused once, unless its system call shows that it did not walk | open directories must survive a takeover |

Refusing each thread once is not enough by itself. `fstat` is not repeated after ESTALE, and the kernel answers ESTALE from a
revalidation with a second LOOKUP instead of a new walk, which the node cannot tell from the repetition. Hence the look at
`/proc/TID/syscall`. Rejected: no timeouts above an open directory (misses `O_PATH`, and one shell would disable them); ending the
suspicion after a fixed time (a walk can wait for a directory lock for longer).

Path keys stay separate. They are recalled after the commit, must outlive the recall, and their handler takes kernel locks.

## Measurements

`bench publish --depth 6 --uid 65534 --threads 16 --size 4096` on one node, flash profile, read leases off, 1,023 directories.
The 32-core machine had a load of 25 to 110, so only the counts are reliable. Three alternated runs of 4 s:

| per tile | reads | CAWs | node's CPU, µs | tiles/s |
| --- | --- | --- | --- | --- |
| no keys | 64.5 to 65.5 | 4.7 to 4.8 | 1,584 to 1,862 | 313 to 330 |
| keys | 11.4 | 4.4 to 4.5 | 1,055 to 1,195 | 553 to 562 |
| and kernel entries | 10.3 to 10.7 | 3.9 | 646 to 702 | 853 to 952 |

`strace` counted 10.7 FUSE requests per tile, of which 4.6 are lookups. Three of those are for the tile's two names, which no key covers.

Two later changes, from the disk server's trace: the rename's lookup uses the cached inode of a file that was just synced and is
neither open nor executable (2.7 to 1.9 inode reads), and one confirmation runs at a time instead of two (2.2 to 1.4 journal reads).
With those and the other changes of 0.2.0, single runs gave these commands per tile:

| tiles since the mount | read leases off | on |
| --- | --- | --- |
| about 6,000, with the trace on | 15.5 | 13.6 |
| about 19,500 | 13.6 | 12.1 |

The short runs pay for directories without a key, since acquisitions are paced. In `lab_load` at 9 tiles/s on each of 8 nodes,
keys cost 0.03 CAWs per tile over the first two minutes.

The remaining reads are three leaves, two directory states and the file's inode at the rename. Dropping the state reads would make a
directory's `stat` recall its writers, and the inode shows a peer's write lock.

## One confirmation at a time was a regression

Without a read lease, a lookup waited for the running journal read and then for its own. Three lookups of a publish hold the
kernel's directory lock, so a hot directory lost up to three round trips of seven. A second read now starts 0.5 ms after the last.
`bench publish --directories 64 --threads 32 --duration 6s`, one node, 8 ms latency, read leases off, seeds 1 to 3, side by side:

| | tiles/s | reads per tile |
| --- | --- | --- |
| 6eb1039 | 81.0; 59.8; 75.7 | 19.4 to 19.9 |
| one confirmation at a time | 67.6; 50.8; 60.9 | 10.9 to 11.9 |
| overlapping confirmations | 84.1; 62.6; 76.3 | 11.4 to 12.1 |
| and no commit wait, the other suspect | 79.1; 56.5; 69.9 | 11.4 to 12.4 |

## What remained

last-lookups.md has the later fix for most of this.

A walk that sends no last request cannot be confirmed: `O_PATH`, a final `..`, and errors that the kernel derives from the entry,
such as EEXIST from `mkdir`. The prototype could answer those wrongly after any pause. Now an answer from memory needs a
confirmation from the last 0.5 s and a heartbeat from the last 5 s, so it takes a stopped clock or an eviction. The confirmation
alone was a wrong guess: a node whose CAWs stall keeps reading an open journal until the instant of its takeover. A pause
between that check and the reply still grants one entry late, also under a read lease, because FUSE timeouts are relative.
