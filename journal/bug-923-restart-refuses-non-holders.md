# Bug 923: after a restart, processes without a lock could change nothing

- **Found by** an independent model tester of the fix of bug 104.
- **Symptom.** A process got `EIO` from every change if it had only opened a file that another had locked, or had unlocked
  through a second descriptor.
- **Cause.** The registry had only inode numbers, and a request updated only its own handle's entry.
- **Fix.** It lists every handle of a locked file with its threads, so the inspection is the same as after a takeover.
  The tester's case then still failed once. By reading, the node was killed between an open's reply and its entry, so the entry now comes first.
- **Test.** The bystander in `tests/regression/bug_104_lock_holder_after_restart.py`.
- **Cost.** A lock request compares the entries of all handles of its file.
