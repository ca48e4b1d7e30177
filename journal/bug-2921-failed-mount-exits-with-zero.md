# Bug 2921: a failed mount exits with 0 if its caller ignores SIGCHLD

- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** A process that ignores SIGCHLD runs `diskbound mount` without `--foreground`, and the mount fails. The exit code is 0,
  so the caller's jobs write to the local directory under the mount point. mount(8) resets the signal, and is not affected.
- **Promise.** The exit codes of diskbound-mount(8).
- **Cause.** The disposition survives `execve`, so `waitpid` in `RunNodeInBackground` fails with `ECHILD`. Its result is ignored, and the status stays 0.
  `Watchdog::PollExit` depends on the same disposition to replace a killed watchdog (from reading).
  The signal mask survives too: under `env --block-signal=TERM`, a node ignores SIGTERM.
- **Fix.** `main` resets SIGCHLD and the signal mask.
- **Test.** `tests/regression/bug_2921_failed_mount_exits_with_zero.py`.
