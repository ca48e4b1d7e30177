# 972: the helper of a killed node hung at its exit

**Found in** the processes that the regression cases left behind.

**Symptom.** A node has a mount namespace of its own, as in a container, and is killed. One of its processes then never
ended, and kept the loop device.

**Cause.** The namespace's last thread unmounts the filesystem while it exits, and waits for the reply to DESTROY. The
kernel releases that thread's descriptor of the connection only afterwards.

**Fix.** Each descriptor table with `/dev/fuse` also has a descriptor of the mount namespace (`RetainMountNamespace`).
The unmount then follows the release of all descriptors. Closing `/dev/fuse` before `_exit` would not cover a SIGKILL of
all three processes. The runner of the regression cases no longer keeps the namespaces open.

**Test.** `tests/regression/bug_972_exit_in_mount_namespace.py`.

**Cost.** One descriptor per process.
