# Bug 966: a load gives SIGBUS while a peer executes the file

- **Found by** an independent model tester of the fix of [bug 227](bug-227-running-program.md), which causes it.
- **Symptom.** `open` with `O_RDWR` and a read-only `mmap` succeed, and the first load kills the process.
- **Cause.** A store to a present page sends no request, so a page read beside an `O_RDWR` descriptor takes the write
  lock. That gives `ETXTBSY`.
- **Failed attempt.** A page read that ignored `ETXTBSY` let the load succeed. But a store and `munmap` then succeeded too,
  and the store was lost, where it now gives SIGBUS.
- **Not fixed.** Linux refuses the `open` or the `execve`, whichever comes later. No key says that a peer has an `O_RDWR` descriptor.
- **Test.** `tests/regression/bug_966_load_from_running_program.py`, an expected failure.
- **Rejected by reading.** Such a key would end only with the RELEASE, which the kernel sends after `close` has returned. A peer's `execve` of a freshly linked program could then give a false `ETXTBSY`,
  and would wait for the takeover of a failed node that still lists the key.
