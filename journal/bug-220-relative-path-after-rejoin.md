# Bug 220: valid relative paths gave ESTALE after a rejoin

**Found by.** An independent model tester, in the namespace report.

**Symptom.** A peer had renamed the working directory of a paused node. Each old thread's first call then failed.

**Cause.** The node guessed which threads might have walked through an outdated entry, and refused more requests than
the kernel repeats.

**Fix.** That guess is deleted with the cached entries (bug 208).

**Test.** `tests/regression/bug_220_relative_path_after_rejoin.py`.

**Cost.** That of bug 208.
