# Bug 707: a lost lock's holder was missed if its descriptors were unreadable

- **Found by** the project's own records, as a suspicion.
- **Symptom.** On a node without `CAP_SYS_PTRACE`, a job that had inherited its lock overwrote a file after the takeover.
- **Cause.** An unreadable process counted as a holder only if it had opened or locked the file itself.
- **Fix.** An unreadable caller counts as a holder. An unreadable ancestor still does not, or a mount without root would
  refuse everything below `sshd`.
- **Test.** `tests/regression/bug_707_unreadable_lock_holder.py`.
- **Cost.** While a lost lock is open, such callers get `EIO` from every change, even if they are unrelated.
