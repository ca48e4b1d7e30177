# Bug 3741: `chown` waits for a dead node that has only created the file

**State:** open; a cost of the fix of bug 904. **Found by** an independent model tester of that fix.

**Symptom.** The creator dies within a heartbeat of the create, or has over about 4,000 files open. A `chown` of the closed file then takes 16 s instead of 0.02. While such a creator lives, 100 calls took 1.7 s instead of 0.06, on a loaded host.

**Cause.** A write-only create stores no key, so only the creator's heartbeats can show that it has closed the file. Until then the call notifies it, and waits for its answer or its takeover.

**Why it stays.** With a short timeout, a paused creator's kernel would keep the old owner, which is bug 904 again. The wait is within a lease period, and a key per create would slow each publish.

**Test.** `tests/regression/bug_3741_chown_waits_for_creator.py`, an expected failure.
