# Bugs 2711, 2701, 2662, 2702 and 2663: removed trees filled the orphan queue

**Found by** independent model testers, on real mounts of release 0.4.0.

**Symptom.** After `remove-tree` of 21,000 directories, a node could delete nothing, even after a remount (2711). A tree with 6,000 subdirectories that had
subdirectories was freed at one inode a second (2701, 2662). With 15,000 trees on one node, removable directories moved to `lost+found` (2702, 2663).

**Cause.** Each unfinished directory occupies an entry of the orphan queue, and needs further entries to finish. `remove-tree` added trees without a limit.
The remover's limit let one directory fill it, so that no child could add its own. Its last resort, meant for chains, also counted the queues of other nodes.

**Fix.** [removal-progress.md](removal-progress.md) has the design: two phases, a share of the queue, and spills. A full queue of 0.4.0 is spilled after the mount.

**Test.** `RemovalProgressTest`, with a queue of 156 entries, and `spec/tree_removal.pml`. They replace five cases on real mounts that took one to four minutes each.

**Cost.** Each directory's leaves are read twice. A large removal signals space pressure, so all nodes heartbeat faster while it runs.

**The original cases**, once each on the fix: 2701 passed in 21 s, and 2663 in 72 s. 2711 passed in 94 s in a PID namespace of its own. Outside one, on a host
with a load average over 100, its command exceeded the case's 200 s: each of the 21,000 calls took 13 ms, while the remover kept up. The probable cause, not traced,
is the search of all processes for mount points ([bug 2140](bug-2140-remove-tree-below-a-mount.md)).
A node that the binary of 0.4.0 had left with a full queue deleted a file 2.4 s after its mount with the fix, and had freed the 20,000 trees after 12 s.
