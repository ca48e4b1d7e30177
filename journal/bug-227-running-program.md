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
- **Not fixed.** A program is unprotected before its first page read, on a node of an earlier release, and if its key
  list is damaged or has over 112 keys.
