# Bug 3081: a Landlock sandbox does not stop remove-tree

**Found by** a model, while comparing each ioctl with the checks of its system calls. **State:** open, as in 0.4.0. No fix was built.

**Symptom.** In a sandbox that forbids removals, `rm -r` fails and `remove-tree` succeeds. AppArmor and SELinux probably behave alike, and were not tried.

**Cause.** A security module sees an ioctl on the parent directory. Neither FUSE nor `/proc` tells the node its rules.

**Possible fix.** Accept the ioctl only after the same thread's RMDIR of that entry has reached the node. That covers the top directory, and no rule that differs below it.

**Test.** `bug_3081_*`, an expected failure.
