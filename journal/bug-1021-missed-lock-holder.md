# Bug 1021: a second handle hid the holder of a lost lock

**Found by** an independent model tester.

**Symptom.** A shell locked its log, lost the lock in a takeover, and ran `{ command & } >>log`. It could then replace its
successor's file, although the locked descriptor was still open.

**Cause.** Descriptors were matched to handles by count. The shell had closed a duplicate of the locked descriptor, so it
might have given that up. The second handle, which only its child kept, then explained the locked descriptor.

**Fix.** A descriptor matches only the handles of its own kernel inode, whose node id `name_to_handle_at` reports. Opens
after a takeover get a new kernel inode, unless a local process waits for the lock. And if a process has used the lost
lock's handle, another handle of which it has closed a descriptor explains nothing.

**Test.** `tests/regression/bug_1021_missed_lock_holder.py`.

**Cost.** A former holder whose child keeps the lost lock can be refused while it has the file open again.

**Still open,** as an expected failure. A process has inherited the lock from a parent that has exited, and has passed a
second handle of the same kernel inode to a child. A build that distrusted every closed handle passed that case, but
refused a waiter that had run `exec 9>lock`.
