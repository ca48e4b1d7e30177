# 308: an append timed out with `EIO`

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A WRITE can be one part of an asynchronous append, whose repetition would duplicate the other parts. So every append's `ETIMEDOUT` became `EIO`.

**Fix.** The node inspects the caller, and keeps `ETIMEDOUT` for a synchronous call. If earlier parts have succeeded, the kernel returns a short count instead.

An asynchronous append keeps it too, unless the request may continue a part that has succeeded.

**Left.** Such an append gives `EIO`, because the kernel reports one part's error for the whole call. So does `close`: the descriptor is gone before the node gets FLUSH, so
no error of it can be retried, and a success would promise a commit and a push that have not happened.

**Test.** `tests/regression/bug_308_append_timeout.py`. The synchronous case fails on 9daeea5, the asynchronous one on 653f0d1, and `close` and
`partly_stored_asynchronous_append` are expected failures.

**Undone fix for `close`.** It waited for [the takeover of the stalled peer](bug-307-wait-for-stalled-peer.md#undone-fix-the-stalled-node-withholds-its-heartbeats-commit-e99e0892), and then succeeded.
Without that takeover, the history checker must still accept its `EIO` after a lease period during a fault of a peer that has opened the file. `ETIMEDOUT` would deny the effect, and a program that then repeats its append would duplicate it.
