# Bug 1149: `extract` could not copy paths beyond `PATH_MAX`

**Found by** an independent model tester.

**Symptom.** It listed the directory, left out its files, and exited with 4.

**Cause.** Each system call got the whole path.

**Fix.** A long path is shortened through a descriptor of an ancestor, in `/proc/self/fd`.

**Test.** `tests/regression/bug_1149_extract_long_path.py`, and `ExtractTest.CopiesPathsThatExceedPathMax`, which replaces a test that required the failure.

**Without the fix.** The regression case fails on f544e51: the exit code is 4. The unit test was not run there.
