# A check of the fixes of cached sizes

An independent model tester read the fixes of bugs 2560, 2551, 2554, 1901, 2561, 2322, 1906, 2430, 2431, 2652, 2660, 2942 and 2943, and ran the
commits 3067a539 to 790fd75a on real mounts, beside release 0.4.0. No run lost data. All times are from single runs on a loaded machine.

**Found.** Bugs [3140](bug-3140-closed-file-keeps-size-key.md), [3141](bug-3141-unlock-at-end-times-out.md) and [3142](bug-3142-failed-waiter-delays-open.md) come from the fix of bug 2554.
Bugs [3143](bug-3143-size-after-mapped-truncation.md) and [3144](bug-3144-busy-node-lost-journal.md) are what remains of 2561 and 2430.

| what ran | result |
| --- | --- |
| `tests/exploration/core`, three runs with 64 faults and 318,000 successful calls | No violation, and `fsck` was clean. Not every note about `EIO` was examined. |
| `tests/exploration/sizes`, about 39,000 checked calls, also through bind mounts | Bug 3143, and the waits below |
| 36 combinations of open flags, a peer's change and a call, after a pause, an eviction or a stall | The stored data was right. Two results directly after the pause had the old size, as the known issues say. |
| Truncations, and 24 deletions of snapshots beside three writers, on a full volume | All succeeded. |

| cost | 0.4.0 | now |
| --- | ---: | ---: |
| 4 nodes write 800 interleaved ranges of one file through `O_WRONLY`, with 1 ms of latency | 0.35 s | 9.7 s |
| reads in 6 s beside a peer's `O_SYNC` overwrites, and the longest | 722, 0.04 s | 163, 1.1 s |
| 1,000 SQLite queries with a rollback journal, with 0.3 ms of latency | 4.3 s | 11.1 s |

`cp`, `tar`, `git`, `chown`, `rm` and SQLite in WAL mode took about as long as before.

**Leads.**

- If only a bind mount is left and programs call `syncfs` in a loop, single writes and truncations take 4 s, and the load is four to five times as slow. That fits two timeouts of `OpenPrivateMount`.
- `process_vm_writev` into a shared mapping loses stores while other processes open and read the file, also in 0.4.0. It pins the pages, like the reads of bug 602. Plain stores lost nothing.
- By reading, `grow` tests only a region's first group record. It misses the others if the copied image ends within that region's first 256 KiB.

The fixes of bugs 2660, 2942 and 2943 were only read, apart from the calls of `trim` in one run of the core.
