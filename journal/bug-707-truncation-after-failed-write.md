# 707: the kernel's own truncation was taken for `ftruncate`

**Suspected in** the project's own records, and confirmed by the test.

**Symptom.** A caller outside the node's PID namespace queries the size of `security.capability`. Its next asynchronous write fails with `EFAULT`, and the kernel's truncation then removes what a peer has synced.

**Cause.** That query is all that precedes the SETATTR of a real `ftruncate`. For a visible caller the node also checks the system call, which it cannot do here.

**Fix.** For an open file, the node answers the size query with 1. A real truncation then sends REMOVEXATTR and SETATTR under one hold of the inode lock, whereas
`getxattr` continues with a query for the value, which gets `ENODATA`. Only a removal admits a truncation through a handle. This replaces the inspection of the caller, and
a handler that consumed the query of a mount's first `copy_file_range`.

**Rejected.** Refusing or interrupting ambiguous truncations would fail correct programs. Reporting a size only to threads in `ftruncate` would, by the kernel's source, fail core dumps.

**Test.** `tests/regression/bug_707_truncation_after_failed_write.py`; `hidden_caller_after_query` fails on 653f0d1.

**Cost.** Up to three more requests per truncation, `chown` or `fallocate` of an open file. For `fallocate` one is an empty SETATTR, which commits a change time.
`getxattr` of `security.capability` gives `ENODATA` instead of `EOPNOTSUPP`.

**Open.** A removal stays recorded if a hidden caller is killed between the two requests, or queries and then explicitly removes the absent attribute as root, until its next `fsync` or SETATTR.
An independent model tester showed the latter for visible callers too; their value query now discards the record (`visible_caller.removexattr`).
A later extending asynchronous write that fails before any WRITE then still truncates: the tester lost data in 136 of 1,277 rounds with SIGKILL. `hidden_caller_after_removal` is an expected failure.
