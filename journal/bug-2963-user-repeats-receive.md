# Bug 2963: a user's `receive` fails at a backup that it has received already

**Found by** an independent model tester. Release 0.4.0 does not have it.

**Symptom.** A user receives with `--no-owner` a tree in which a mode such as 0070 denies the owner a directory, or a file with user attributes.
The first `receive` succeeds. The next one, which names the whole series, gives `EACCES` in the first snapshot.

**Promises.** Z11 and Z16.

**Cause.** `CheckReceivedBackup` (`tools/backup/receive.cc`) returns the `EACCES` of `CheckMembers`, which `ReceiveTarget::Finish` turns into a notice.

**Fix.** The check of a skipped backup also turns `EACCES` into a notice.

**Test.** `tests/regression/bug_2963_user_repeats_receive.py`.
