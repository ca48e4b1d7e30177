# Bug 3621: `O_TMPFILE` gives `EOPNOTSUPP` in an overlay

**State:** open. **Found by** an independent model tester.

**Cause,** from reading the code. The node recognizes TMPFILE by `O_TMPFILE` in its flags. overlayfs tests its upper filesystem without that flag, gets an error, and refuses all unnamed files.

**Why it stays.** Setting the flag is one line, but overlayfs then copies every file up through an unnamed file and `link`. No test covers that path, and copy-up has lost data here
before (bug 2551). The refusal is safe, and programs such as Python's `tempfile` fall back to a named file.

**Test.** `tests/regression/bug_3621_overlay_lacks_tmpfile.py`, an expected failure.
