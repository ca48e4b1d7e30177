# Bug 715: blocked inspections, and set-id bits

**Found by** an independent model tester (report "clients"), as four suspicions.

**Blocked inspections.** Four callers stored a path before a page whose fault blocks, here a mapping of a paused mount.
The node's read of each path then blocked one of its four workers. Every other inspection on that node took 5 s and
failed. `WorkerPool` now gives a job that has been queued for 100 ms a thread of its own, up to 1,024 threads. The test is
`tests/regression/bug_715_blocked_inspection.py`.

**Set-id bits.** `chown(-1, -1)` kept them, because its request has no field. A write, truncation or `chown` by a user
outside the file's group kept a set-group-ID bit without group execute permission. `GetPrivilegeBits` now has Linux's
rule, at no cost. The test is `tests/regression/bug_715_set_id_bits.py`.

**A large mountinfo** of a caller cannot stall the event loop, by reading: only workers read that file.

**The disk server** authenticates only the login. Its page says so, and no promise says more.
