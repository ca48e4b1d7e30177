# Bugs 2553, 2653 and 2852: uid 0 had every capability

**Found by** three independent model testers. A process with uid 0 and no capabilities, as in a container with `--cap-drop ALL`, replaced other users'
files with a publisher, removed them with `remove-tree`, read them with `send` and set quotas. Its writes kept the set-user-ID bit.

**Cause.** `IsRoot` was `uid == 0`, and `HasCapability` accepted that. The kernel checks ordinary calls first, which hid it. It checks nothing for an ioctl, and
leaves the set-id bits to the node. `TreeRemoval` compared its own uid with 0.

**Fix.** `Request` reads the caller's `Authority` for every ioctl, before any handler runs. `HasCapability` has no shortcut for uid 0. Changes of projects and `trim`
need `CAP_SYS_ADMIN`, so the default root of a container cannot lift its own quota. A removed tree records the caller's credentials.
[authority.md](authority.md) has the alternatives. `listxattr` no longer shows `trusted.*` names to uid 0 without `CAP_SYS_ADMIN`.

**Not corrected.** A tree that such a caller removed under 0.4.0 is recorded as root's, and is still freed whole.

**Test.** `bug_2553_*`, `bug_2653_*` and `bug_2852_*`. `bug_2553_random_commands.py` compares each command with ordinary calls.

**Cost.** Each ioctl reads `/proc/TID/status` and one link. It adds no command to the LUN.
