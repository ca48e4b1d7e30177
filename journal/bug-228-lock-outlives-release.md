# Bug 228: a lock outlived its release

- **Found by** three independent model testers (reports `data` and `kernel`, and again as bug 905).
- **Symptom.** A peer was refused for ever after a `close` that split a node's joined range into more than 186. It was
  refused briefly after the `munmap` that ended a `flock` lock.
- **Cause.** The release needed more entries than the list has. The closing mark expired after 2 s, although a mapping
  keeps the handle for any time.
- **Fix.** A release that does not fit joins the node's last ranges across their gaps, and marks them
  (`ApproximateRanges`). The file then has over 186 ranges, so a request in such a gap gets `ENOLCK`. The holder lists its
  exact ranges as soon as they fit. A closing mark lasts as long as its handle's locks.
- **A wrong first fix** reserved as many entries as any subset of a node's locks could need. Adjacent locks of different
  owners then gave `ENOLCK` from 373 on, although the manual promises 16,384.
- **Tests.** `tests/regression/bug_228_lock_outlives_release.py`, `ClosingLockTest.ReleaseThatSeparates*` and
  `MarkLastsWhileAMappingKeepsTheHandle`.
- **Cost.** A refusal takes 0.25 s longer once the holder has closed any duplicate, as under `flock(1)`. A holder reads an
  approximated list once per heartbeat interval.
- **Not fixed.** A list with 186 ranges has no room for either mark, and its format has no unused bit. A request for a
  released range then gets `EAGAIN` instead of `ENOLCK`, which is an expected failure. One just after the last `close` can
  still be refused.
