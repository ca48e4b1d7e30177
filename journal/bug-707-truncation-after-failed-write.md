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

## A removal without its truncation

**Found by** an independent model tester, who lost data in 136 of 1,277 rounds with SIGKILL.

**Cause.** A removal stayed recorded if a hidden caller was killed between the two requests, or explicitly removed the absent attribute as root. The kernel's next truncation
then passed for that caller's. A visible caller's value query discards the record (`visible_caller.removexattr`).

**Fix.** The kernel's own truncation carries the kernel's size. At a hidden caller's removal, the node makes that size current, and from then on records the range of the
kernel's sizes. A truncation outside that range is a program's. One inside never changes the file's size. If the size differs by then, a truncation to the size at the removal
counts as made at that time, and any other fails with `EINTR`.

**Rejected.** Ending the record with a call that queues for the inode lock: another writer can take that lock first.

**Test.** `hidden_caller_after_removal` and `hidden_failed_writes_beside_appends` fail without the fix. With real SIGKILLs, 15 of 300 rounds lost data before it, and none after.

**Cost.** A hidden caller's `chown` of a file that its node has open for writing waits for a peer's write lock, as `fstat` does. Its `ftruncate` can give `EINTR` if a peer
changes the size past the requested one during the call. In one run with truncations on two nodes beside appends and `sendfile`, the rate of changes fell to 41%, and none of them failed.

## Since 0.4.0

[Hidden callers are refused](hidden-callers.md), and the code for them is deleted. Their cases run with ordinary callers, as
`failed_write_after_call`, `truncation_to_outdated_size` and `failed_writes_beside_appends`.
