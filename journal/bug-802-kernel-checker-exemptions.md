# 802: the kernel simulation did not check a resumed node

- **Found in** the project's own records, by an independent model tester (report `records`).
- **Cause.** Every violation on a paused node, and every error on any node, passed until the end of the round. After one race of
  an append with a truncation, an excessive size passed on all nodes for the rest of the seed.
- **Fix.** Only a load that starts under an incarnation that was taken over may be stale. A load may see the old size for two
  heartbeat intervals after the resume, since the node sets sizes after its rejoin. An excessive size passes only for a load or
  `lseek` that overlaps that append on the same kernel inode; the kernel sets it when the append returns.
- **Result.** The stricter checker found 917.
