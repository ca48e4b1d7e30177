# Checking the result of a receive

## Problem

In release 0.4.0, testers got exit code 0 from `receive` after a wrong result in four ways: bugs 2604, 2605, 2606 and 2608. Each had its own cause. They
had in common that nothing compared the result with the backup, apart from a hash of names, sizes and times after a resumption.

## What to compare

| option | verdict |
| --- | --- |
| Always check the trailer's tree hash | It lacks modes, owners and attributes. It also differs for a right result if a repair has removed a file from the source's base, so it would refuse series that 0.4.0 accepts. |
| A new hash of all attributes in the trailer | The archives of 0.4.0 lack it, it has the same fault after a repair, and it cannot name the path. |
| Read all contents back | It doubles the I/O. The blocks have checksums, and another writer changes the modification time. |
| **Compare each member, and explain each change since the base** | It works for the archives of 0.4.0, names the path, and takes a time in proportion to the backup. |

The members are listed during the verification, so the archives are still read only twice. A file can be rewritten with the same size and time, so
each member with data must also be among the changes. The tree hash remains for operations that this process has not seen take effect.

The check reads the final snapshot, and not a temporary one before it, because the directory could change between the two. The marker stays until
the check has passed.

## The lock

| place of the lock | verdict |
| --- | --- |
| The directory | Local to a node (bug 603). |
| A file beside the target | The caller may not be allowed to write there, and the volume's root has no parent. |
| A file with a fixed name in the target | A backup can have a member of that name. |
| A snapshot | It does not end with its process. |
| **A file in the staging directory** | Its name depends on the backup. Receives of different backups exclude each other by their markers. |

No file in the target can be locked while the final snapshot is taken. A second receive may therefore repeat the last steps. At worst it changes the
root's attributes or adds its staging directory, which the check detects: both then fail, and a repetition succeeds.

Taking the lock before the comparison with the base would be simpler, but it changes the root's modification time in a receive that is then refused.

## Cost

10,000 files of 32 kB on the disk server without a profile, with both binaries alternately, on 32 cores at a load of about 30:

| `receive` | seconds | seconds of its CPU |
| --- | --- | --- |
| 0.4.0 | 1.56, 1.61, 1.45 | 1.68, 1.64, 1.59 |
| with the check | 1.99, 1.90, 2.30 | 1.99, 1.96, 1.91 |

The check reads each received inode twice, once for the members and once for the changes. `bench/backup` has not been repeated.
