# Bug 3803: a `chown` that waits for a failed peer blocks its directory

**Found by** an independent model tester, with `tests/exploration/core/run_waits.py`. Release 0.4.0 passes the case. **Open.**

**Symptom.** A peer has a directory open, and fails. A `chown` of that directory waits for the takeover. A `mkdir` in it on the same node then took 12.5 s. No result is wrong.

**Cause.** `PushPermissions` follows the commit, so the call cannot be deferred, and the kernel holds the directory's lock. If the peer also has the directory's key,
that recall precedes the commit, and is deferred. By reading, a change of the ACL or the sticky bit waits in the same way.

**Possible fix.** A recall of the open key before the commit, inside `WaitForPeer`. It would add round trips to each such change.

**Test.** The expected failure in `tests/regression/bug_3803_chown_blocks_directory.py`.
