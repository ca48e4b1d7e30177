# Bug 2809: `watch --json` changed names that are not UTF-8

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Such a name was printed with U+FFFD. So were the paths of `restore --json`.

**Cause.** Neither used `SetJsonPath`.

**Fix.** Both add `path_base64`.

**Test.** `tests/regression/bug_2809_watch_json_changes_names.py`.
