# Bug 3082: send refuses an empty directory that its caller may list but not search

**Found by** `bug_2553_random_commands.py`, with `DISKBOUND_SEED=8`. **State:** open, as in 0.4.0. No fix was built.

**Symptom.** `send` by a user exits with 1 and names the directory. `tar` archives it.

**Cause.** By reading, `NameReader::Open` opens "." below its descriptor, which takes the permission to search.

**Possible fix.** Reopen the descriptor through `/proc/self/fd`.

**Test.** `bug_3082_*`, an expected failure.
