# Bug 227: a peer could overwrite a running program

- **Found by** an independent model tester (report `kernel`).
- **Symptom.** A program's text changed while it ran.
- **Cause.** `ETXTBSY` came only from the kernel that executes the file.
- **Fix.** An execution holds a key. A node that finds a peer's page key checks for that key before its first change.
  Only an exact fingerprint counts: in the prototype, a Bloom filter or a damaged key list would have refused writes to
  unrelated files. The first version also failed `touch`, which takes the write lock.
- **Test.** `tests/regression/bug_227_running_program.py`.
- **Cost.** Up to one more compare-and-write per execution, and one more read for a write to a file that a peer has
  mapped. The error comes from the change, and not from `open`.
- **Second fix.** With over 3,000 open files, the key lists became filters and the program was unprotected. A list now
  has up to 56 execution keys beside a shorter filter. Earlier releases take the filter's size from the record, and ignore
  those fingerprints. The recall of an execution key also makes its holder repair a damaged list, which costs one read.
- **Not fixed.** A program is unprotected if the LUN keeps refusing its key list, which is an expected failure: such a row
  matches every key, so refusing would block all writes to 1 file in 32. It is also unprotected before its first page read,
  beyond 56 running programs in one of the 32 rows, and on a node of an earlier release.
  `ExecutionKeyTest` has expected failures for the first two. Closing the first window would add a read of the key row to every write lock, and the second limit is
  the record's size. The third has no test, since the build has no earlier release.
- **Third fix,** after 0.4.0. An executing open also stores the page key, which its first page read would have stored anyway. That closes the first window without a cost to writers.
  A 57th program of one row fails with `ENFILE`. `ExecutionKeyTest` has both. Only the unusable key list remains.
