# 308: an append timed out with `EIO`

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A WRITE can be one part of an asynchronous append, whose repetition would duplicate the other parts. So every append's `ETIMEDOUT` became `EIO`.

**Fix.** The node inspects the caller, and keeps `ETIMEDOUT` for a synchronous call. If earlier parts have succeeded, the kernel returns a short count instead.

An asynchronous append keeps it too, unless the request may continue a part that has succeeded.

**Left.** Such an append gives `EIO`, because the kernel reports one part's error for the whole call. So does `close`: the descriptor is gone before the node gets FLUSH, so
no error of it can be retried, and a success would promise a commit and a push that have not happened.

**Test.** `tests/regression/bug_308_append_timeout.py`. The synchronous case fails on 9daeea5, the asynchronous one on 653f0d1, and `close` and
`partly_stored_asynchronous_append` are expected failures.

## `close`

The push of a `close` now counts as [a phase without a retryable error](bug-307-wait-for-stalled-peer.md#the-second-fix-the-stalled-node-withholds-its-heartbeats). It continues until the
stalled peer has been taken over, and then succeeds. `ETIMEDOUT` was rejected: it says that the call had no effect, and a program that then repeats its append duplicates it.
`EIO` remains at `io_timeout`, and after two lease periods beside a peer that the device answers.

**Tests.** `308.close_beside_stalled_reader`, which was an expected failure, and `StalledNodeTest.CloseBesideStalledPollsSucceedsWithinALeasePeriod`. The history checker again rejects `EIO`
from `close` on a node without a fault, as before commit ab185049.
