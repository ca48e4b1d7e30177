# Bug 2562: a peer's rename of a directory lost the mounts below it

**Found by** an independent model tester of 0.4.0.

**Symptom.** A node had a tmpfs inside the volume. After a peer's rename of an ancestor, one lookup of the old name detached the tmpfs, with its files.

**Cause.** The kernel detaches the mounts below a dentry whose lookup fails. `DirectoryPaths` moved only the dentries of working and open directories.

**Fix.** It also watches each directory that the path walk of `mount` or `move_mount` finds. Container runtimes mount on a descriptor instead, so the directories of an
open with `O_PATH` are watched once a scan of the mount tables, a second later, shows their names. A watch lasts while any mount table has its name.

**Rejected.** Moving the dentry only at the failing lookup: the kernel invalidates the dentry that it was revalidating, even if that has moved meanwhile.

**Test.** `regression.2562.*`.

**Cost.** One key per directory on such a path. While a node has any watch, it reads each mount table every 10 s, and every second while programs open its directories with `O_PATH`.

**What remains,** by reading. The mount is still lost where `getcwd` is late (bug 207), if its mount point is a renamed file, and if it was made on a descriptor
less than a second before the rename or more than a second after the open.
