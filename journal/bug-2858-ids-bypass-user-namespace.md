# Bug 2858: ioctls carried ids that no user namespace translated

**Found by** an independent model tester. Under `unshare -Ur`, `receive` gave files to a group that `chgrp` refused, and `scan` printed other ids than `stat`.

**Cause.** The kernel translates the ids of ordinary requests, but does not know the arguments of an ioctl.

**Fix.** The node translates them with the maps of the caller's `Authority`. A new owner or group that is not mapped gives `EINVAL`, as in `chown`. In a
result it becomes the overflow id, as in `stat`. Translating in the tools would have left the hole to any program that sends the ioctl.

**Test.** `bug_2858_*`, and the variants `scan` and `send` of `bug_2553_random_commands.py`.

**Cost.** An ioctl from another user namespace reads four more files in `/proc`.
