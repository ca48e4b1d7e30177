# Bug 948: the first io_uring read at the file position gave ESPIPE

**Found by.** An independent model tester, who reviewed the fix of bug 226.

**Symptom.** It failed after a `pread` of the header.

**Cause.** Any earlier transfer at that offset counted as one that should have advanced the position.

**Fix.** A read at offset 0 inspects its caller, and does not count if it is synchronous.

**Test.** `tests/regression/bug_948_position_after_pread.py`.

**Cost.** An inspection per read at offset 0.

After 0.4.0, [that read is refused again](bug-226-io-uring-position.md#the-first-transfer-is-refused), because it leaves a wrong position. The case now checks that plain reads and reads with an offset succeed.
