# Bug 2172: receive dropped Unicode tag characters from names

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** The name `a`, U+E0041, `b` is restored as `ab`. Targets of symbolic links change in the same way.

**Cause.** The reader relies on the conversion from UTF-8 to the C locale to fail for a name that is not ASCII. glibc's `iconv` skips
U+E0000 to U+E007F instead.

**Fix.** Such a member gets `hdrcharset=BINARY`.

**Test.** `ContentsTest.test_all_kinds_of_entries_survive_receive_and_tar` in `tests/history/test_backup.py`.
