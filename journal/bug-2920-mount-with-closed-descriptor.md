# Bug 2920: a node that starts with a closed standard descriptor hangs

- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** `diskbound mount` or `mount -t diskbound` runs with `<&-` or `2>&-`, as from a daemon that has closed its standard descriptors.
  It exits with 0 and logs no error, but `diskbound-help` and `fuse-watchdog` are gone. Each call that needs them then waits without limit,
  such as an append after a peer's truncation. A peer's write to a file that this node has mapped gives `ETIMEDOUT`.
  With `<&- >&-`, `diskbound mount` itself never returns.
- **Promises.** A call times out after two lease periods (posix.md, "Timeouts"). If `diskbound-help` ends, the node unmounts.
- **Cause.** The socket of `HelperProcess::Start` gets the free descriptor number, and `DetachProcess` replaces it by `/dev/null`.
  The helper reads the end of its stream and exits. The node gets no event for that, and `HelperProcess::SendCall` repeats
  its `sendmsg` every millisecond, whatever the error. With two closed descriptors, `DetachProcess` replaces the pipe to the parent instead.
- **Fix.** `main` opens `/dev/null` on each of the descriptors 0 to 2 that is closed. It opens it in the other direction, so that `send >&-` still fails.
- **Test.** `tests/regression/bug_2920_mount_with_closed_descriptor.py`.
