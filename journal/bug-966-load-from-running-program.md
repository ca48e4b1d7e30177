# Bug 966: a load gives SIGBUS while a peer executes the file

- **Found by** an independent model tester of the fix of [bug 227](bug-227-running-program.md), which causes it.
- **Symptom.** `open` with `O_RDWR` and a read-only `mmap` succeed, and the first load kills the process.
- **Cause.** A store to a present page sends no request, so a page read beside an `O_RDWR` descriptor takes the write
  lock. That gives `ETXTBSY`.
- **Not fixed.** An exemption for page reads would let a store change the running program silently. Linux refuses the
  `open` or the `execve`, whichever comes later. Here, each of them would have to search the peers' keys.
- **Test.** `tests/regression/bug_966_load_from_running_program.py`, an expected failure.
