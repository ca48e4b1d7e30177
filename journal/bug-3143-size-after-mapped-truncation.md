# Bug 3143: a peer keeps the old size after the truncation of a mapped file

**Found by** an independent model tester. **State:** open. Release 0.4.0 has it too. It is what remains of [bug 2561](bug-2561-size-after-peer-truncation.md).

**Symptom.** A program stores to a mapping, and shrinks the file while a peer has it open for reading. The `ftruncate` takes 0.5 s, and the peer's next `FIONREAD` has the old size,
in 16 of 16 attempts. If the peer has a cached page, that delay is new: 0.4.0 took 0.01 s.

**Promises.** D1 and B9. W2 for the delay.

**Cause.** `ApplyPushedSize` (`frontend/kernel/size_requests.cc`) waits for a shrink whose pin needs the write lock. The truncating node cannot release that lock
before its reply, because it has writable pages. So the wait always lasts `kMaxPinDelay`, and the shrink follows the call.

**Proposed fix.** A peer without pages can lower its size without a pin, by delaying page reads as a shrink to size 0 does. Otherwise pin the version that the truncation has committed.

**Test.** `tests/regression/bug_3143_size_after_mapped_truncation.py`. It races the late shrink, so it is marked as intermittent.
