# The independent check of release 0.4.0

A model tester who had written none of the release's features made it. It wrote the fixes of bugs 2230 and 2232, which have had no other review. Everything ran on two cores of a
shared 32-core machine with Linux 7.3, at a load of 30 to 130, on the disk server. SCSI, separate machines, upgrades and the default lease period were not checked. The scripts were not kept.

## Early directory times and saved round trips

Both changes were read, and then probed on 2 to 5 mounts with a lease period of 8 s, once in each fencing mode.

| probe | result |
| --- | --- |
| 80 non-blocking locks and `F_GETLK` calls beside an idle delegation | None was refused. A delegated lock excluded exactly its range in 20 of 20. |
| The holder is paused or killed, with and without a lock | The peer gets the lock at the takeover, or at once after the idle time. The resumed holder gets `EAGAIN`, or `EIO` if it held a lock. A signal ends a blocking request. |
| A waiter with a delegation is killed | [Bug 2230](bug-2230-waiter-keeps-delegation.md) |
| Delegations on a full volume | 20 of 20 handovers worked. |
| 600 reopens after a peer's append, truncation, replacement or `chmod` | All showed the change. |
| 299 races of an open and a page read with a peer's first write | No size or page was stale. |
| A link of a peer's unsynced, mapped or lost writes | It commits them, or gives `EIO`. |
| 38 adjacent large reads around an overwrite, and 60 during one | Each was current, and of one version. |
| 600 changes of a directory, with clocks that are frozen, 30 s ahead or 2 h off | Each changed both times. In 0.3.2, 59 did not. |
| 6 pauses within a `mkdir`, half of them until the takeover | The entry and the times appeared together. |
| A peer's unsynced appends, after a shared lock that does not exclude that peer | `read`, `sendfile` and `copy_file_range` saw all. **`FIONREAD` of a follower lagged from the seventh lock on,** as it does without a lock: a delegated grant refreshes no size. That is within the known issue. |

Both changes stay. The price of the second is that a non-blocking lock, of any range, can wait for the takeover of a node that fails in a loop of locks. The changelog now has that as an upgrade step.

## Recorded histories

Each of 6 mounts, or 8 in one run, had up to 8 client processes, which recorded every call with its result and interval. Two threads injected faults on all nodes but one: SIGKILL and
SIGTERM with a remount, pauses, `evict`, stalls, held commands with a late release, dropped replies, jitter, late heartbeats, connection resets, and stalls and crashes of the disk server. The lease period was 6 s.
Except in the run that also stopped and killed clients, two processes kept creating, reading and deleting snapshots of the volume, each step through a random node.

The recorder and its search for a linearization are an earlier tester's, and share no code with the project. Three checks are new:

- What a snapshot holds of a directory, of attributes or of a counter enters that object's history as a read that lasts as long as the snapshot's creation. So it must be a state of that interval.
- A refused lock, or a conflict from `F_GETLK`, needs a conflicting lock even beside faults. Only a fault of the holder's own node extends that lock.
- `F_GETLK` must find a lock that is held throughout the call.

| promise | checked on |
| --- | --- |
| Synced and renamed files survive and are visible. Entries, listings and renames are linearizable, and `ETIMEDOUT` has no effect. | 275,336 calls |
| Contents and sizes are linearizable, also through mappings. Only an unsynced suffix is lost. | 42,016 calls |
| Attributes, and counters under locks, are linearizable. | 240,813 calls |
| A change between two `stat` calls changes the times. | 43,400 calls |
| Conflicting locks are never held at once. | 116,273 requests |
| Refusals and `F_GETLK` are right. | 20,169 calls |
| A snapshot is a state of its instant, never changes, and is gone after its deletion. | 700 snapshots, 1,299 readings, 637 deletions |
| Each error has a cause, and a node without a fault waits at most two lease periods. | every call |
| No block has two owners or leaks, and no node crashes. | `fsck --verify-data`, exit codes and logs of each run |

12 runs, on commits from d9386162 to 737a1532, had 1,058,800 calls, 350 faults and 252 recoveries. Four used read leases and reservations, and one kept filling the volume.
**No call lost data or gave a wrong answer.** Not checked here: permissions, quotas, medium errors, backups, the tools, and the order of lock waiters.

The checker's reports were all documented behaviour:

| report | documented as | then |
| --- | --- | --- |
| 8 changes of a size or page faults took over two lease periods, behind consecutive faults | These waits have no limit. | They must end within a lease period of the last fault. |
| A record of three system calls took 21.6 s | The limit is per call. | It has three times the limit. |
| On the full volume, an `unlink` left its directory's times, and 6 snapshots could not be created | Both are in the manual's page on snapshots. | The checker is unchanged. |

As a control, one call of a valid history was falsified at a time. The checker rejected 131 of 137, including 8 of 8 stale snapshots. The other 6 were not examined; an earlier result can be legal again.

## On the last product sources

These ran on commit 935f9984, unless stated.

| check | result |
| --- | --- |
| Two more histories: 408,863 calls and 75 faults | No loss. One read broke the order of a concurrent store and append: [bug 2322](bug-2322-read-orders-store-after-write.md), which is open. |
| 6,000 new seeds | Two gave an error that the checker does not explain, and none a wrong answer. 8005078 has `EIO` from a truncation beside an unreadable sector. 8001626 has `ETIMEDOUT` from an `open` beside stalled and paused peers. Neither was diagnosed. |
| Over 40,000 new seeds on earlier commits | They found bugs 2147, 2206, 2207, 2231 to 2234, 2320, 2321 and 2360. The goal of 100,000 on the last sources was not reached. |
| Five fuzzers for 10 minutes each, on an earlier commit with all features | No finding |
| `check_old_release.py` with release 0.3.2 | All six scenarios passed. |
| `bench/command_costs` against 0.3.2 | None of the 20 patterns takes more round trips or CAWs. |
