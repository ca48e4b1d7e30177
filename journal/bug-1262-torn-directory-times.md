# 1262: a directory's `stat` mixes two states (open)

- **Found by** an independent model tester's history checker. Release 0.3.1 has it too.
- **Symptom.** Beside a peer's loop of `utimensat`, 19 of 712 change times appeared with two modification times.
- **Cause,** by reading. `ReadDirectoryAttributes` reads the inode and the directory's state without validating the pair.
- **No fix was tried.**
- **Test.** `regression.1262`, an expected failure.
