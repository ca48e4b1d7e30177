# Bug 2753: `mount` kept its caller's output pipe open

- **Found by** an independent model tester, on Debian's 6.1 and 6.12.
- **Symptom.** `output=$(diskbound mount ...)` waited until the unmount.
- **Cause.** Before Linux 7.3, the thread that serves the sync trigger has a private descriptor table. It kept the descriptors 0 to 2, which the node
  later redirected only in the shared table.
- **Fix.** That thread redirects them to `/dev/null`.
- **Test.** `tests/regression/bug_2753_mount_keeps_output_pipe.py`. CI had run no background mount on those kernels; `make test-sendfile` now does on both.
