# Bug 2902: an O_TMPFILE file of a removed directory has no quota

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** A program opens `O_TMPFILE` in a subdirectory of a project, which is then removed by `rmdir`. The file grows without limit (21 MB under a quota of 4 MB). One node, no fault, every run.
- **Promise.** Each open file without a name can grow by at most the rest of the quota (docs/manual/quotas.md). The known issues list only files that a rename or a peer has deleted.
- **Cause.** `AdmitFileWrite` (node/operations/quota_checks.cc) resolves `unnamed->directory` at each write. `FindChargedProject` gives no project for a removed directory. Unlike in bug 2656, no earlier write need have set `File::quota_project`.
- **Proposed fix.** Resolve the project in `CreateUnnamedFile`, and keep it when the directory has none.
- **Test.** `tests/regression/bug_2902_unnamed_file_of_removed_directory.py` is an expected failure, and passes with `--control`.
