# Freeing a file without a tombstone

## The problem

In release 0.3.2, a tile took 12.9 CAWs from its create to its release. Reclamation took 2.34 of them: 1.09 for the inode's tombstone, 0.93 for its
group and 0.28 for the queue. The tombstone does one thing: it makes a late transaction on the freed inode miscompare.

## The options

| option | result |
| --- | --- |
| Keep the tombstone. | 2,290 whole tile lives a second at saturation, measured on 0.3.2. |
| Write it with a plain write. | Not built. It saves no command, and a late one would hit the block's next owner. |
| Omit it, and check the late transaction instead. | **Chosen.** 2,690 lives a second. The check costs no command, and it allows [merging](orphan-merging.md). |

A change of an orphan now commits only if its node protects the file after the intent has landed. The release reads the inode after the open files. So
either the release sees the intent, or the node had reported the file as closed and fails its check. `docs/internals/reclamation.md` has the rules.

Figures are single runs of `lab_load --one-read-walks --threads 16 --read-tiles --old-tiles unlink --accounting --ingest-mb 0`: 64 nodes in virtual time,
modest profile. This change is the only one in its column.

| | 0.3.2 | without tombstones |
| --- | --- | --- |
| 556 tiles/s on 400 GB aged to 95%: CAWs per tile | 12.90 | 11.73 |
| of those, reclamation | 2.34 | 1.17 |
| `--tile-rate 0` on an empty 2 TB: tiles/s | 2,290 | 2,679 and 2,698 |

## What the prototype had wrong

Before this change, a mistake in a grace period cost an `ESTALE`. Now it could commit a change to free blocks, so every way in which a node can believe in
its protection was reviewed. The prototype had passed 3,300 seeds with these faults:

| fault | correction |
| --- | --- |
| A grace period does not wait for a slot in recovery, but its journal stays open until the recoverer closes it. That node could still truncate the freed file. | Tombstones return while any slot is in recovery or damaged. |
| A lookup that began before a takeover and ended after the rejoin counted as protection. | A rejoin advances the lookup epoch. |
| So could a late read by the previous session's `RestoreProtection`. | A revoked session restores nothing. |
| After a rejoin, every open orphan became read-only for good, even on a single node. | The node pins those that are still queued. Calls wait for that. Such a file can now also be opened again. |
| An `O_TRUNC` open that raced with the unlink failed with `ESTALE`. | An open protects the file once it has seen the link. |
| Damaged data of any deleted file gave `ESTALE`. | It gives `EIO` if the node protects the file and its journal is open, which costs one read after a mismatch. |

A peer that pins an orphan takes it from the owner's queue, and the block can return there under the old entry's grace period. The tombstone had hidden
that too. So the rule that merging needs, that a tracked block goes to another record, belongs to this change.

An existing test then showed that `fsync` succeeded on an `O_TMPFILE` file that a takeover had freed. Every call on such a file gives `EIO` again.

## Checks

Without a tombstone, a file that is freed too early still reads correctly, so the old tests would have lost their power. `OrphanChecker` therefore fails
any simulation at the commit that frees an open file or changes a freed one. Its first version reported rolled-back intents, because a pruned transaction
reads as committed; it now requires the intent to be present. Tests that looked for the tombstone ask `SimulatedCluster::IsReclaimed`.

`spec/orphan_release.pml` passes with 464,050 states, and its five mutants fail. `TombstoneRuleTest` has a scenario for each rule.
`EvictionTest` expected `ESTALE` from reopening an orphan after a rejoin. It now requires that orphan to be pinned, and `TombstoneRuleTest` requires
`ESTALE` for one that has been freed.

## Cost

A `chmod` or the like of a deleted file that the node has neither open nor just looked up gives `ESTALE` at once, instead of after the grace period.
`stat` through an `O_PATH` descriptor can show a link count of 0 for as long as the block is not reused. A rejoin with open orphans reads all queues once.
