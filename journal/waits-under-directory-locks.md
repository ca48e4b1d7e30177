# Waits for a peer under the kernel's directory lock

Superseded by [calls-wait.md](calls-wait.md).

Every other change in the directory queues behind such a wait, so it must end in about a second.

## The holder of a write lock

The first design timed the holder's flush request record: a record that stayed unserved for 1.2 s failed
the rename. Tests in virtual time showed two gaps.

- A holder whose data writes stall empties its record but never commits, so the timeout never began.
- A rename failed although the holder was healthy, with 100 ms of latency. It polled every 400 ms, and
  the poll interval is now at most a tenth of the heartbeat interval.

An unreadable record also disabled the timeout. The evidence is now the inode: the requester remembers its
oldest unserved request per holder, and the holder is stalled if that inode's `lock_epoch` is unchanged
after 1.2 s. A timeout per file was rejected, because 16 files would take 19 s. Failing at once for every
file was rejected too, because one bad inode would fail the renames of all other files. So a call gives a
holder that still heartbeats 20 ms plus 12 of its round trips.

That failed a peer's rename whenever a healthy holder needed more than 1.2 s for a commit, which ordinary
streaming causes ([measurements](independent-check.md#a-second-check-with-other-scripts)). So the removal of a
request from the record now restarts the timeout, and the holder removes a repeated request only after progress.

| evidence of progress | decision |
| --- | --- |
| heartbeats | not built: they continue while data writes stall |
| any answered command | rejected: other files hide one unanswered write (mutant `unanswered_holder_write`) |
| **an answer to the oldest running command** | chosen |

The first attempt examined the record after adding the request again, and so never saw a removal. If another
node adds the request again first, a requester still misses that removal; it needs to see one in 1.2 s.

A write, `fsync` or truncation waits under the kernel's inode lock, and a rename, link or unlink of that
file then waits for it under the directory lock. The node sees only their lookup. So such a waiter also
gives up on a stalled holder, but only if the file has been looked up since the oldest request. Giving up
always would fail a lone writer that can wait for the takeover. A lookup just before that request is missed.

## A lister's pause

A dead lister paused the writers for 5,007 ms. Limiting pauses to a second would keep a large or slow
listing from ever finishing. The lister therefore renews a longer pause every 250 ms, by adding one
microsecond to its length, which needs no new field. Writers end a pause that has not changed for a second.

My first test of a live lister held all its block reads, and the pause was ended. With one read held it
lasts. The renewals probably queued behind the held reads in admission control.
