# Bug 910: a service wrote under the mount point

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the node had unmounted by itself or at SIGHUP, a service with the manual's `Requires=` went on to
publish files on the host's root disk.

**Cause.** `Requires=` passes on only systemd's own stop and restart jobs.

**Fix.** The unit makes the directory under the mount immutable. `BindsTo=` stops a service too late. The node does not
set the flag itself, because scripts remove their mount points; the manual asks for it with fstab.

**Test.** `tests/regression/bug_910_exposed_mount_point.py`.

**Cost.** Removing the directory takes `chattr -i`. Subdirectories that already exist under the mount stay writable.
