# Bug 223: a valid rename gave EISDIR

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** A peer exchanged the source with a directory and then created the target as a directory, between the
kernel's two lookups.

**Cause.** The kernel compares the types from its lookups, without a request.

**Fix.** If the types differ in a rename and the source has changed, the second lookup gives ESTALE and the kernel
repeats the call.

**Test.** `tests/regression/bug_223_rename_type_error.py`.

**Cost.** An inspection and a lookup when the types differ.

**Callers that cannot be inspected** could still get the error. Since 0.4.0, [hidden callers are refused](hidden-callers.md), and `mount` checks for `CAP_SYS_PTRACE`.
