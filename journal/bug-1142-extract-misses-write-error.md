# Bug 1142: `extract` exited with 0 after its output had lost writes

**Found by** an independent model tester.

**Symptom.** Two runs wrote to one ext4 filesystem, whose thin device was full for a moment. One reported the error, and the other exited with 0
although 20 of its 40 files were wrong.

**Cause.** `syncfs` reports an error from before the `open` of its descriptor only if nobody has seen it, and `extract` opened its descriptor last.

**Fix.** It opens the descriptor before its first write.

**Test.** `tests/regression/bug_1142_extract_misses_write_error.py`.

**Cost.** Another program's write error on that filesystem fails the run too.
