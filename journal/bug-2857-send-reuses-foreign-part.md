# Bug 2857: `send` wrote into another user's `.partial` file

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Root repeated a user's failed send, and the user could read root's files in the archive.

**Cause.** The part was opened with `O_CREAT`, without a check of its owner or mode.

**Fix.** Unless the caller owns the file, and it is private and has one link, its verified bytes are copied to a new file. Failing
instead would end all resumption on filesystems that do not keep owners or modes. In a sticky directory, other users' files are
refused, since they could inject members there.

**Test.** `tests/regression/bug_2857_send_reuses_foreign_part.py`.
