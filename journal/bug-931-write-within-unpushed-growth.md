# 931: a write returns before peers' kernels have a size that covers it (open)

- **Found by** the kernel simulation, in 4 of 10,000 new seeds. Not reproduced on real mounts.
- **Symptom.** After a write has returned, another node's mapping still ends before that write's bytes.
- **Cause.** A concurrent write has grown the file and has not returned. The second write lies within the new size, so it
  pushes nothing. The window ends when the first write returns.
- **No fix was built.** A node cannot tell whether a peer's push has ended. So the first write after every handover of the write
  lock would have to recall the size from all nodes, and wait for stalled ones.
- **Test.** `SizePushRaceTest`, an expected failure. The simulation's rule stays strict.
