# Bugs 1506 and 1525: eight journals shared a physical sector

**Found by** an independent model tester, on a model of a SCSI array.

**Symptom.** One bad 4 KiB sector made 8 of 16 nodes lose their unsynced writes, and the synced files that they were appending to gave
`EIO`. One 32 KiB page also got 57% of all compare-and-writes (CAWs).

**Cause.** Journal *n* was sector *n* of the table, and nodes that mount together get consecutive numbers.

**Fix.** `JournalTable` stores them as a transposed matrix. `upgrade` moves nothing: the superblock names the first spread journal.
The proposal was one matrix for the whole table. That puts the journal of the middle column directly beside its own backup, so the backups
have a second matrix. There are up to 1,024 columns instead of 256, since 256 nodes would otherwise start to collide at their first restart.

**Tests.** `JournalTableTest`, and `AdjacentDamageTest.BadPhysicalSectorFailsTheCommitOfOnlyOneNode`. In the tester's load, the busiest
32 KiB page now gets 4% of the CAWs. The tester's script for 1506 passes too, but its bad sector no longer holds any journal.

**Cost.** One read no longer refreshes eight journals. `lab_load --warmup 2 --duration 6`, in virtual time on the modest profile, one seed:

| load, before and after | journal reads/s | all reads/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| default | 506, 1,000 | 40,833, 41,287 | 46.4, 46.4 | 55.8, 54.9 |
| `--directories 1 --read-tiles` | 862, 1,418 | 53,839, 54,392 | 44.0, 45.9 | 54.7, 56.9 |

[An earlier measurement](cpu-per-tile.md) of single reads lost 8% of the client library's peak; it was not repeated.

## Rejected: the owner closes its journal in the backup

That would free the one affected node's slot and files without an offline repair. But the owner learns of the damage from a refused commit,
and a host adapter repeats commands, so an earlier copy of that commit may have landed and been read by a peer. A closed backup without the
commit undoes it. A closed backup with the commit contradicts a peer that has aborted it. Either also disagrees with the sector if that works again.
`CommitThatLandedBeforeItsJournalFailedIsNeverUndone` constructs the first case. A safe design would have to record every abort in the
backup before acting on it, and overwrite the bad sector. It was not built.

It would prevent no loss. With the bad physical sector on the first of four live nodes' journals, that node's `fsync` and its file gave `EIO`, and the others worked.
After zeroing the sector and `fsck --repair`, every synced file was intact, including one published just before the damage.

**Open.** That node's file gives `EIO` until the sector works or is repaired. Two incarnations that differ by a small multiple of the column count
can share a sector. A volume that has used half of its incarnations before the upgrade gets no spreading.
