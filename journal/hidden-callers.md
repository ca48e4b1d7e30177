# Refuse callers outside the node's PID namespace

## Problem

FUSE sends thread id 0 for a caller that the node's PID namespace does not contain, such as a host process that uses a node
in a container. The node reads a caller's system call from `/proc`, and keeps a history per thread. It can do neither for such a
*hidden caller*. Each workaround therefore had a second implementation for them, and bugs 110, 221, 223, 1203 and 1204 stayed open
only for them. So did parts of 206, 949, 969, 973 and 1304. This family has the id 1641.

## Options

| option | result |
| --- | --- |
| Keep adding inferences from the order of requests. | Three were built: `AnonymousLookups`, `PrepareTruncation` and `TrackAppendOffsets`. Seven cases stayed open. Some cannot be closed: a write with `RWF_NOAPPEND` and an append that races with a peer's truncation send the same request. |
| Serve them, and document the wrong answers. | That was 0.3.2. Bug 110's entry had rejected a refusal as unnecessary, which was a wrong guess: 222, 1063, 1204, 1401 and 1415 all concern these callers. |
| Refuse to mount outside the initial PID namespace. | It would stop a container that serves only itself, and the tests in a sandbox. |
| **Refuse each request with thread id 0.** | Chosen. It deleted 202 lines net. Containers below the node work as before, with or without a user namespace. |

The refusal is `EACCES`. A LOOKUP gets `ENOMEM`, because after any other error but `EINTR` the kernel detaches the mounts below that name.
With the default options, a path walk fails at its permission check, before any LOOKUP. The requests that the kernel sends for no
caller, and those of `close`, `fsync`, `sync` and `statfs`, are served, so that the host's `df` and shutdown work.

## Cost

A node in a container needs `--pid=host` to serve the host, or a loop device, whose I/O comes from a kernel thread.
Each request costs one more comparison, and no command on the LUN.

## Tests

`tests/regression/bug_1641_caller_namespaces.py` checks the refusal by path and through a passed descriptor, and the containers.

The plan was to delete the 48 cases with a hidden caller. Most of them also test how a node treats a caller whose system call it may not read,
and that code remains. So all were first run with a node that lacks `CAP_SYS_PTRACE`:

| result | cases | what became of them |
| --- | --- | --- |
| passed | 40 | Kept, with an untraceable or an ordinary caller. Seven were then duplicates or tested only the shared history, and were deleted. |
| were expected failures, and passed | 3 | Two are strict now (111, 1204), and passed 12 of 12 runs. One was a duplicate (221). |
| showed a wrong result | 5 | Deleted, because the host check at mount requires that capability. The manual lists them. |

Those five show that a node without `CAP_SYS_PTRACE` appends a write with `RWF_NOAPPEND` after a peer has changed the size (110, two cases), fails
a read with `EINTR` beside an `mmap` (111), mixes versions in a `readv` of 1,000 buffers (206), and can lose a read into a shared mapping (973).
