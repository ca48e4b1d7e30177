# Ordered waits for write locks and advisory locks

## Write locks

Two symptoms looked like starvation, and had other causes.

| symptom | cause | change |
| --- | --- | --- |
| `large_write_atomicity` got `ETIMEDOUT` in slow guests | The writers were served in turn, but one timeout ran across all holders. On the host, with a lease of 4 s and 7 MB/s per node, one of three writers failed in each of three rounds. | Each holder and each advance of the queue restarts it. No writer failed. |
| A writer waited 7.6 s | Wrong guess: the order of the handovers. A log of all calls showed multiples of 0.55 s. A size push waited 500 ms for the write lock of the node that was pushing. Without `O_APPEND` handles, the longest call fell from 3.55 to 0.36 s. | A push no longer waits for a peer (66926cc). |

A test of the order found a third: tickets came from a read of the claim table that could be a second old, so writers that
arrived as 3, 2, 1, 0 were served as 3, 2, 0, 1. A waiter now reads the table first.

`io_timeout` also counted a committed call's size push, which waits for a peer and not for the device. Exempting all time
after the commit was rejected, because a single unanswered command would then have no limit.

## Advisory locks: the problem

Waiters polled, so the node with the lowest latency won. A node with 20 ms more got 1 lock in 6 s, and its peers up to 59. Eight
SQLite writers committed 3 rows/s and one alone 18: each refused writer ran four transactions on the inode of the one at work.

| option | verdict |
| --- | --- |
| Waiters as entries of the lock list, with a direct handover | Not built. Each wait is a transaction on the contended inode, and a dead waiter gets the lock until its takeover. |
| One queue per file | Not built. A waiter for one range would hold up all others. |
| **One queue per range, in the claim table** | Chosen. A claim is a CAW on the node's own sector, and expires 0.3 s after its node has died. |
| Queue shared requests behind exclusive waiters | Rejected. Linux does not, so a holder's child could deadlock. Readers alone would also keep a queue alive for ever. |
| Queue every non-blocking request | Rejected, since a probe must answer at once. Only the first lock after a non-blocking upgrade queues. |

A claim made every node read the table each 5 ms. For 64 nodes that is 400 MB/s by calculation, for as long as one process
waits for a lock file. So advisory claims do not start that polling.

## Results

`bench/programs`, 8 nodes on modest, on 32 cores with a load average of 40 to 180. These are single runs, not alternated.

| | 6eb1039 | 4876f56 | with queues |
| --- | --- | --- | --- |
| `flock` around a counter, per second | 51 | 259 | 6,610; 6,700 |
| the same with `fsync` and 20 ms of sleep | | 39 | 36; 37 |
| its longest wait (s) | | 1.6 | 0.4; 0.5 |
| locks of the slow node; of the best peer | | 1; 59 | 11; 15, and 12; 18 |
| all locks per second beside the slow node | | 25 | 8; 9 |
| rows/s of one SQLite writer | | 18 | 17; 21 |
| of eight | | 2.9 | 15; 15 |
| their longest insert (s) | | 8.3 | 1.5; 1.6 |
| 1,000 jobs by rename, all workers in one order (s) | 12.4 | 5.7 | 5.3; 6.0 |
| each worker tries all in random order | 12.0 | 3.7 | 3.5 |
| it lists again after 32 to 47 | | | 1.9 |

The gain of the first row comes from time slices. A strict handover still takes about 20 round trips, and fairness makes all
nodes wait for a slow one. The job rows owe nothing to the queues: at 3 ms of latency, listing again took 1,800 round trips to 925.

**100 rows/s is out of reach on modest.** A commit with the rollback journal is a create, three `fsync` calls and an unlink.
Each is durable and takes two round trips, which alone makes 10 ms. Today it takes about 38, including two write locks.

## SQLite's WAL mode

Mappings are coherent now, so the first plan was to drop the escalation of locks on mapped files. Reasoning refuted it:

- A node that dies with dirty pages of the index leaves an older valid index. An attached peer then overwrites synced commits.
- Committing the pages at each unlock does not help. With `synchronous=NORMAL` the index then survives the frames that it lists.

Writers therefore still exclude other nodes. A reader changes nothing that a crash could split. It is recognized by its lock on
the database, which no process of its node has open for writing. Testing the handle of that lock would be wrong: SQLite shares
one lock among all connections of a process. A second WAL database looks like a writable file, so its reader counts as a writer.
