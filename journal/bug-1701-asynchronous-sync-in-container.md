# Bug 1701: an AIO sync failed on a node in a container

- **Found by** an independent model tester, before the release of the [refusal of hidden callers](hidden-callers.md).
- **Symptom.** The node and its caller shared a PID namespace other than the host's. `IOCB_CMD_FSYNC` and `IOCB_CMD_FDSYNC` gave `EACCES`.
- **Cause.** A kernel thread sends that request. It is outside the namespace, so the request has the process id 0.
- **Fix.** The node serves FSYNC and FSYNCDIR for every caller, as it does SYNCFS. This adds no work to any request.
- **Test.** `tests/regression/bug_1701_asynchronous_sync_in_container.py`. Both cases fail without the fix.
