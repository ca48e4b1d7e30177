# Bug 210: a new SQLite connection read without a lock

- **Found by** an independent model tester (report `field`).
- **Symptom.** After a takeover, a process opened a new connection and closed the old one. A peer then committed in the
  middle of its read transaction.
- **Cause.** The unlock through the failed descriptor gave `EIO`, so SQLite's state for the process kept the lock, and it
  granted the next one without `fcntl`.
- **Fix.** An unlock succeeds through a failed handle. It also removes the lock if only writes were lost.
- **Test.** `tests/regression/bug_210_unlock_of_lost_lock.py`. The simulator's checker no longer takes a successful unlock as
  proof of an intact handle.
- **Cost.** A program learns of a lost lock from I/O, a change or `close`, and no longer from the unlock.
- **Remainder.** A tester of the fix opened a second connection while the first still had its lost read lock, which SQLite
  shares without a call. Such a process now cannot read the file through any descriptor until it unlocks or closes.
