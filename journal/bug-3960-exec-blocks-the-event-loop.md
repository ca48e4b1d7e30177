# Bug 3960: `execve` during an asynchronous read could deadlock the node

**State:** fixed; no release has it. **Found by** an independent model reviewer of commit 8923b9be, by reading.

**Symptom.** A process submits a direct read with AIO, and calls `execve`. The node's event loop stops, and with it the heartbeats.
That reproduced in a guest with Debian's 6.12, but not on Linux 7.3.

**Cause.** That commit's [filter for bug 226](bug-226-io-uring-position.md) read `/proc/TID/wchan` on the event loop. Current kernels take `exec_update_lock` for that read,
and `execve` holds it while it waits for the process's AIO.

**Fix.** The commit is reverted, which reopens two cases of bug 226. Those need io_uring at the file position, whereas any user could stop a node with this.

**Test.** `tests/regression/bug_3960_exec_beside_asynchronous_read.py`, which `make test-sendfile` runs under 6.12. It fails there with that commit.

**Elsewhere.** `CallTracker::IsInPermissionCheck` also reads `wchan` and `stack` on the event loop, but only for a call that walks a path. By reading, `execve` has finished its walks before it takes that lock.
