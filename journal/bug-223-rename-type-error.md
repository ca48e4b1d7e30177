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

## The remainder: a name that is renamed to itself

Beside a peer that exchanged a file and a directory in a loop, 12 of 225 such calls gave `EISDIR` or `ENOTDIR`, and 22 of 288 with 0.3.2. Nothing is changed.
The target's first lookup is always a revalidation, which turns `ESTALE` into another lookup. Failing that one too would only replace the error by `ESTALE`
whenever the repetition loses the race as well. Answering with the source's node id would fix it, but the node cannot always tell that the source's lookup belongs to the same call.
`rename_of_name_to_itself` is an expected failure.
