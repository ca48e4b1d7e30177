# Bug 228: a lock outlived its release

- **Found by** three independent model testers (reports `data` and `kernel`, and again as bug 905).
- **Symptom.** A peer was refused for ever after a `close` that split a node's joined range into more than 186. It was
  refused briefly after the `munmap` that ended a `flock` lock.
- **Cause.** The release needed more entries than the list has. The closing mark expired after 2 s, although a mapping
  keeps the handle for any time.
- **Fix.** A node lists as many entries as any subset of its locks can need, by repeating one, so `ENOLCK` goes to a
  lock request. Counting at the grant alone would let peers take that room. A closing mark lasts as long as its handle's
  locks.
- **Test.** `ClosingLockTest.ReleaseThatSeparatesRangesFindsRoomInTheList` and `MarkLastsWhileAMappingKeepsTheHandle`.
- **Cost.** Adjacent locks of different owners can give `ENOLCK` from 373 on. A refusal takes 0.25 s longer once the
  holder has closed any duplicate, as under `flock(1)`.
- **Not fixed.** A list with 186 ranges has no room for a closing mark, so a request just after the last `close` can
  still be refused.
