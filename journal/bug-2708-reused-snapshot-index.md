# Bug 2708: a deleted snapshot's descriptor gives `EIO`

**Found by** an independent model tester of 0.4.0.

**Symptom.** A new snapshot takes the index of a deleted one. A read through an old descriptor then reports damage to the new one.

**Cause.** An id has the snapshot's index, and the allocation id of its inode XORed with that of the snapshot. Under another snapshot it names no record, which looks like damage.

**Fix.** Only this node has issued the id. It remembers the first snapshot of each index, and for a reused index the last 16,384 ids. Any other id of such an index gives `ESTALE` if its inode
cannot be read. The kernel then repeats its lookup, so a path to a damaged inode still gives `EIO`.

**Rejected.** The id has no bit left for the snapshot's identity. An open file could keep it, but a working directory has none. Indexes in sequence only delay the reuse.

**Cost.** About 30 bytes for each index, up to 1 MiB. After 16,384 other lookups, an old descriptor of a damaged inode under a reused index gives `ESTALE` instead of `EIO`.

**Tests.** `IdOfADeletedSnapshotIsStaleAfterTheReuseOfItsIndex` with its mutant, and `tests/regression/bug_2708_reused_snapshot_index.py`.
