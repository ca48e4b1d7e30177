# 2040: a write-protected snapshot did not mount

**Found by** an independent model tester.

**Symptom.** `mount -o ro` failed on an array's snapshot, so only `extract` could read it.

**Cause.** A read-only node still joins: it takes an incarnation and a slot, heartbeats, takes keys, and recovers the nodes that were mounted.

| option | verdict |
| --- | --- |
| A node without a session, which only reads | Every read path would need a second way to decide pending intents and void locks. |
| A second front end on `extract`'s reader | It would repeat permissions, mappings and locks. |
| A device that keeps the node's writes in memory | Chosen. The node is unchanged, and takes the old nodes over as after a crash. |

Peers cannot see such a node, so it is wrong on a LUN that is protected only for this host. `SnapshotDevice` therefore watches the volume record and
the slots for three heartbeats before the mount, and once per heartbeat afterwards. A check after every read would double the commands,
for a case that needs a mistake in the array's setup. The front end refuses changes itself, because `mount -i -o remount,rw` would otherwise
accept writes that only memory holds.

**Test.** `regression.2040.*` and `ScsiFilesystemTest.WriteProtectedSnapshotIsReadable`.
