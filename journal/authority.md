# The caller's authority

**Problem.** Ten bugs up to 0.4.0, and then 2553, 2653, 2852, 2854, 2858 and 2559, had one shape: an ioctl repeated a rule that the kernel applies to system calls,
and omitted a part. Each handler decided for itself what to ask about its caller.

## When to read it

| option | result |
| --- | --- |
| Read the capabilities of uid 0 for every request. | Not built. It adds a read of `/proc` to each lookup by root, and is wrong under overlayfs, whose requests have the mounter's capabilities and not the thread's. |
| Let each ioctl's handler ask. | That was the state of 0.4.0. A new handler is unsafe by default. |
| **Read it in the constructor of `Request` for every ioctl.** | Chosen. A handler cannot omit it. Other requests read only what the kernel leaves to the node. |

A wrong first plan was to read `CAP_SYS_ADMIN` for every access of uid 0 to `trusted.*`. That would have broken each overlay whose container lacks the capability.
The kernel checks those calls, so only the list needs a filter.

## What a removed tree records

Any node must evaluate the removal later, from 128 bytes that release 0.4.0 reads as hashes.

| option | result |
| --- | --- |
| New fields in `TreeRemoval` | Needs format 4, since 0.4.0 would give a restricted uid 0 every privilege. |
| Hashes without the owner | Fixes the 17 owners of bug 2854, but still loses any directory with a mode or group that the 400 ms have not met. |
| **The credentials themselves, after a marker, and hashes for ACLs** | Chosen. The remover calls the ordinary `CheckPermission`. A node of 0.4.0 matches no hash, and so removes less. |

The first version stored only the two largest ranges of each id map. The random test failed at step 132, at a sticky directory whose file was in a third range.
The planning now adds the ranges that it needs.

## What no node can check

Landlock, AppArmor and SELinux check system calls by path, and neither FUSE nor `/proc` tells a node their rules. They see an ioctl on a directory.
