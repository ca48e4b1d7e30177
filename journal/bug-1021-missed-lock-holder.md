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

**A second case.** A process had inherited the lock from a parent that had exited, so it was no known user of that handle. It had
passed a second handle to a child, which then explained the inherited descriptor.

**Its fix.** A descriptor is inherited before the process opens anything. So an open of a locked file inspects its caller for the
locks of other processes. If it finds one, the new handle explains nothing once its user has closed a descriptor of it. The same
holds for a failed handle if an older one has gained a lock after its open. The lock registry keeps that for the next mount.
Such a handle survives the takeover if a child waits for the lock through it. So the child's request counts the open file descriptions
of the child and the opener, and a second one makes the handle explain nothing.

**Cost.** An open of a file that another local process has locked reads the descriptors of the caller and its ancestors.
An open and close took 2.7 to 3.2 ms instead of 0.6 to 0.7 (three runs of 1,000, loaded machine).
A process that opened the file between the holder's open and its lock, and has closed a duplicate, is refused while it
keeps that failed descriptor. So can one that opened it while an ancestor had a lock on it.

**Rejected.** A build that distrusted every closed handle refused a waiter that had run `exec 9>lock`. Reading the handle through
`pidfd_getfd` needs a `close`, which on Linux 6.12 waits for the inode lock of the write that is being checked (reasoned, not tried).
