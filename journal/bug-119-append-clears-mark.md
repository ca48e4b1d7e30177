# Bug 119: an append cleared a mark that nobody had seen

- **Found by** an independent model tester (report `kernel`), from the project's own records.
- **Symptom.** A writer died with an unsynced record. A peer appended another, and `mv` published the file with a gap.
- **Cause.** Every append cleared the mark, so that logs could be rotated. The test for this case had been changed from an
  append to a positional write. A commit could also clear the mark that it was setting.
- **Fix.** A node remembers the `loss_epoch` of each loss that its `rename`, `link` or `fsync` has reported, and an append
  clears only that mark. A flag in the inode would serve all nodes, but changes the format and makes a refused call write.
- **Test.** `LossMarkTest.AppendKeeps*`, and the restored append case of `test_dead_writer.py`. The simulator's checker
  required that any append clear the mark; it now requires that after a report through the append's handle.
- **Cost.** The first rotation of a log after a crash fails. If another node than the appender's rotates it, rotation fails
  until `setfattr -x`.
