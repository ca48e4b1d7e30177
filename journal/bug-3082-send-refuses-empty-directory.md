# Bug 3082: send refused an empty directory that its caller may list but not search

**Found by** `bug_2553_random_commands.py`, with `DISKBOUND_SEED=8`.

**Symptom.** `send` by a user exited with 1 and named the directory. `tar` archives it.

**Cause.** `NameReader::Open` opened "." below its descriptor, which takes the permission to search.

**Fix.** After `EACCES` it reopens the descriptor through `/proc/self/fd`, which takes only the permission to read.

**Test.** `bug_3082_*`, which fails without the fix.
