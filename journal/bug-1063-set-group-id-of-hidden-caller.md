# Bug 1063: a group member's write cleared the set-group-ID bit

**Found by** an independent model tester, in the fix of bug 715.

**Symptom.** A supplementary member of the file's group, outside the node's PID namespace, turned mode 2666 into 0666.

**Cause.** Its groups are unknown, which counted as no membership.

**Fix.** The bit stays in that case. It grants nothing, since the group cannot execute the file.

**Test.** `tests/regression/bug_1063_set_group_id_of_group_member.py`, with an ordinary caller since [hidden callers are refused](hidden-callers.md).
