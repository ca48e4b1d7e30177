# Orphans of a lock's holder

## Problem

Every change by a descendant of a lost lock's holder must fail ([bug 2440](bug-2440-orphan-of-lock-holder.md)). When a parent exits, the kernel gives its children to
the nearest subreaper or to init. `/proc` shows neither the original parent nor whether a process is a subreaper.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Record every fork, from the process connector or from perf events | Exact while the node runs. But it costs a message per fork of the host, overflows during the pause that loses the lock, and knows nothing after a restart. |
| Mark the holder with something that children inherit, such as an unused resource limit | It changes the user's processes, and misses earlier children. |
| List the holder's descendants periodically | A double fork takes less than a millisecond. |
| Refuse every younger process in the holder's cgroup | It refuses each later command of the same shell or job runner. |
| Refuse only the younger children of process 1 | It misses `systemd --user`, container shims, `tini -s` and this project's test runner. |
| **Record what descendants inherit, and refuse a process that has it if its parent may have adopted it** | Chosen. [The conditions](../docs/internals/corner-cases.md#orphans) are in `frontend/locks/lock_origin.cc`. |

## Details

- The age limit is not the holder's start, or a login shell's lock would stop every daemon that it has ever started (bug 1703). It is not the lock request
  either, because a pool's workers can be older and lose their parent later. So it is the start of the holder's oldest child at that request.
- Start times have a resolution of 10 ms, and a script starts a daemon and takes a lock within that. The process id decides a tie.
- The session and the cgroup of a parent reveal most subreapers. One that shares both with its jobs and the node does not, so the node forks twice at its start, and
  asks the orphan for its parent.
- The start time is read last, because that read waits for an `execve`, which can wait for the inspected writeback.
- The next holder's daemon is an orphan of the right age too (bug 1324), so an intact lock that conflicts with the lost one exempts it.

## What is left

[A mark](bug-2981-missed-orphans.md#the-mark) was added later. The first three items now concern only processes without it.

- A subreaper that shares its jobs' session, process group and cgroup, and is not the node's, looks like any job runner. Its orphans are not refused.
- Nor are those of a subreaper, if they have a new process group in its session and cgroup. They look like the jobs of a shell or a runner (bug 2981).
- Nor is a worker that has left both the holder's session and its cgroup, as a service that it has asked systemd to start.
- Until the lost lock is closed, unrelated processes that meet the conditions get `EIO`: a later daemon from the same login, a later child of a container's
  process 1, or a job that the holder's runner starts in a new session without a new cgroup.

## Cost

No command. The first lock request of a handle reads `/proc` on another thread, at most once in 200 ms for each thread. An entry in `/dev/shm` has 144 bytes instead of 24.

| medians of 300, three alternating runs on a loaded machine, disk server | 0.4.0 | now |
| --- | --- | --- |
| open, `flock` and close, by one thread | 1.0 to 1.3 ms | 0.8 to 1.2 ms |
| an unrelated `pwrite` of one byte, while a lost lock is open | 1.4 to 2.0 ms | 2.2 to 2.6 ms |
