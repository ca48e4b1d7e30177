# Bug 3140: a file that its creator has closed keeps its size key

**Found by** an independent model tester. **State:** open. Release 0.4.0 has it only for files created with `O_RDWR` or `O_APPEND`, by reading.

**Symptom.** A node creates a file with `O_WRONLY`, closes it, and goes on creating one other file per second. Then, on a peer:

| call | 0.4.0 | now |
| --- | ---: | ---: |
| 200 appends of 4 KiB, 3 s after the close, with 1 ms of latency | 0.04 s | 4.8 s |
| an overwrite with `O_TRUNC`, after the creator was killed 13 s after the close | 0.02 s | 15.7 s |

These are single runs on a loaded machine.

**Promises.** W1 (a dead node delays only the calls that conflict with it), and B8's premise of contention. No process has the file open.

**Cause.** Since the fix of bug 2554, every create takes its size key from `ReservedKeys` (`node/keys/reserved_keys.cc`). `batch_` keeps the keys of the ids that have been taken,
until 96 files have been created or none has for two heartbeat intervals. So a key can outlast its file's close by three minutes, and each peer's change of the size is pushed to the creator.

**Proposed fix.** Hand the reference to the file in `TakeAllocationId`, so that its key ends like that of any closed file. If that costs too many writes,
limit the age of a taken key, and drop it at its first recall.

**Test.** `tests/regression/bug_3140_closed_file_keeps_size_key.py`.
