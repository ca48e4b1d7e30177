# Bug 2945: `scrub` reports damage on a volume whose upgrade is unfinished

**Found by** an independent model tester, who ran each tool after an interrupted `upgrade`.

**Symptom.** `upgrade` is killed after it has converted the superblock. `scrub` then prints `bad_record` for two copies of the root directory's records, and exits with 4.
The volume is intact, and a repeated `upgrade` finishes. In the same state, `grow` says that `fsck --repair` must finish, and does not name `upgrade`.

**Promise.** `upgrade` is safe to interrupt. Exit code 4 of `scrub` means that the listed files are damaged.

**Cause.** `Scrub::Run` in `tools/fsck/scrub.cc` verifies the root's mirror wherever the superblock has one. `upgrade` creates that mirror after the conversion of the superblock.
`fsck` omits this check while `VolumeRecord::is_upgrading` is set.

**Fix.** `scrub` omits that problem while the flag is set, and `grow` names `upgrade`.

**Test.** `tests/regression/bug_2945_scrub_during_upgrade.py`.
