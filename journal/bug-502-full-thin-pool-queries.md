# Bug 502: a full thin pool fails some queries

**Found by** independent model testers (reports `namespace`, `space` and `review`).

**Symptom.** On an array that refuses overwrites too, `chdir` gave `ENOSPC`. So do a listing, and `stat` and `open` of
`NAME`, while a peer has a new `NAME.tmp`. `stat` of a file with a peer's unsynced writes times out.

**Cause.** `chdir` stores a path key. The other calls must abort the peer's intent, or need its commit.

**Fix.** A refused path key is stored later, like a size key. A lookup succeeds if `NAME` exists: a rename that replaces it
places an intent on its inode first, so without one no commit has been sent. The other calls still fail.

**Why the rest is open.** The reports proposed to use the previous value of a pending intent. Compare an idle owner with
one whose rename has returned `EIO` while its commit is delayed. No write succeeds, so the LUN holds the same bytes in
both cases. In the second, the commit can land once the pool has space, after a reader has seen the old name, although a
look after `EIO` must be final. Only a write excludes that, so a reader can give either an error or a possibly wrong
answer.

**Attempt.** Without the deferred intent of `NAME.tmp`, the listing of the test succeeds. That was not kept: it adds a compare-and-write to
each publish, and only shortens the window, since the ordinary intent of a running rename also needs an abort. The owner already cancels an unused
intent after three heartbeats, so only names that were created that shortly before the pool filled are affected.

**Test.** `FullThinPoolTest.QueriesSucceedIfOverwritesAreRefusedToo`, and the expected failure in
`bug_502_full_thin_pool.py`.

**Cost.** None.
