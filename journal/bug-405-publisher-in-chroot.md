# Bug 405: a publisher replaced files beneath a read-only mount

**Found by** an independent model tester (report `clients`).

**Symptom.** After `chroot`, `unlink` of a file gave `EROFS`, but a publisher replaced it.

**Cause.** The node resolves a batch's paths itself, and refused the names of mount points in the caller's mountinfo. That
omits the mounts outside the caller's root directory.

**Fix.** The node takes the mount id of the channel's descriptor, and looks for that mount in the tables of the caller, its
ancestors and itself. A table that has a mount has its children. If none has it, the publisher gets `EPERM`. The tables are
now read on a worker thread, so a large one cannot delay a heartbeat.

A node that may not read the caller's descriptors counts every mount of the volume in those tables. It can miss a mount
that exists only in a namespace in which all those processes have changed their root.

**Test.** `tests/regression/bug_405_publisher_in_chroot.py`.

**Cost.** Opening a publisher reads the caller's descriptors. It fails after `chroot` into or beside the volume in a mount
namespace of the caller's own.
