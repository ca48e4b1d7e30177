# Bug 407: incomplete batches blocked other users' calls

**Found by** an independent model tester (report `clients`).

**Symptom.** While 4,200 asynchronous writes of one user waited for batch memory, another user's `close` released no lock,
and programs on the volume did not start.

**Cause.** Each write waited for a lease period, and together they occupied all background requests of the mount.

**Fix.** At most 256 batches of a user wait, and 1,024 in all. The proposed limit of one write per channel was rejected,
because a user can open thousands of channels.

**Test.** `tests/regression/bug_407_waiting_batches.py`.

**Cost.** A further batch that lacks memory fails at once with `ETIMEDOUT`.
