# 1242: a store to a record that was being appended was lost

- **Found by** an independent model tester, who also proposed the fix. On one node and without a fault, 22 of 23,623 stores were lost, and 60 gave SIGBUS.
- **Symptom.** One process appends. Another reads the new record, and stores to it through a mapping.
- **Cause.** The node assumed that the kernel has a write's size from the reply on. But the writer can first block on a page that is being read, as in bug 1241.
  So reads skipped the raise. By inference, a writeback then omitted the store, which lay beyond the kernel's size.
- **Fix.** Until the growth is confirmed, every read and size update of a file with pages raises the kernel's size.
  So does any read while the writer may still be running; without that, 10 of 34,644 stores gave SIGBUS.
- **Failed attempt.** Doing so for all files made a publish with `fstat` call the helper, which `KernelSizeTest` forbids.
- **Test.** `regression.1242`, which failed in three of three runs without the fix.
- **Cost.** A helper call for the first read or size query after an extending write. The test's 3,000 appends took 3.8 to 4.4 s instead of 2.8 to 3.3 s with the first rule (three runs each, on a loaded machine).
