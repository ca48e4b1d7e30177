# Reusing journals, and surviving the loss of one

**This design is not in the product.** `format-2-first-attempt.md` names its commits and says what it lacks.

## Problem

Intents stay on the device after their commit, so format 1 kept one journal sector per incarnation for good. A volume
below 4 GB allowed 4,095 mounts. Each journal had one copy: with the first two closed journals unreadable, listing the
root returned `EIO`.

`incarnation-exhaustion.md` rejected reuse because it needs a pass over all intents. That was wrong: only the outcome
of a journal must be kept, and that is usually 14 bytes or nothing.

## Options for reuse

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Rewrite all old intents, then treat older incarnations as aborted | A pass over every record. It cannot find the tombstones in freed blocks, which are intents too. |
| An archive in allocated blocks, with two copies | The only unbounded option. But taking a block is a transaction and the archive is not, all three resolvers need a tree walk, and a full volume can still run out of mounts. |
| A fixed entry per incarnation in the table | About 15 times the mounts, and clean unmounts still use it up. |
| One archive sector per ring index, in two copies, that lists only exceptions | Built. Every address is fixed, and an old table converts three sectors at a time. |

An incarnation whose transactions have all committed or been rolled back needs no entry, because each of its intents
that exists is committed. That is the existing pruning rule, applied to a whole journal. Only its own process knows
this, so a crash keeps an entry: nobody can find its last intents, and a paused process can place more at any time.

**The limit that remains** is therefore on crashes, at 25 per ring index: 133 million on a 400 TB volume and at least
68,000 with the defaults. A crash with transactions in progress can take 4 more bytes for each. Incarnation numbers
still have 32 bits. An archive has trailing fields, so a pointer to overflow blocks can be added without a migration.

## Why an intent has one outcome

1. Only the journal's sector decides. An archive receives only values that have been in that sector.
2. A closed journal never changes. A backup of an open one is used only for "committed", which is final too. So a copy
   of any age is as right as a cached journal, and the two copies need no agreement.
3. A missing entry means "settled", so a range must never cover an incarnation that has a journal but never had an
   entry. A join creates its journal only after it has added its entry to both copies, and a new value replaces first
   the copy that it derives from.
4. A journal is replaced by a CAW against its closed image, after both copies have its outcome.

The Spin model does not cover the ring. The simulator checks every archive write against the intents on the LUN.

## The journal of a live node

| option | verdict |
| --- | --- |
| Commit to two sectors | One more CAW per commit. |
| The owner closes its journal in the archive, from memory | Unsafe. It learns of the loss from a failed commit. An earlier copy of that CAW may have landed and been read, or a peer may have aborted the transaction, and the sector shows neither. |
| The same, and peers record each abort in the archive first | The error may be temporary, so three sectors must agree, which takes a consensus protocol. |
| A backup every quarter of a lease period, and one more when the session ends | Built. 2 reads and 2 CAWs per 5 s on a node that commits, and none on an idle one. |

The records that the transactions after the last backup changed, and the files that the node had locked, give `EIO`
until `fsck --repair`. Such a record can be a bucket of the root. The allocation log is not archived, so the slot also
waits for the repair.

## What the simulator found

With a ring of only one journal per slot and node, 1,000 seeds replaced just 1,208 journals, because most runs end
within one cycle. The simulator now also skips numbers, so that joins start at index 0 and race for the same sectors.
20,000 seeds then replaced 48,225 journals, read 44,633 outcomes from archives and refused 61,738 commands on journals
and archives.

| failure | cause | fix |
| --- | --- | --- |
| An unmount left its pool behind (1 of 3,000 seeds) | A peer closed the journal of the incarnation that unmounts, which has no slot. | The unmount takes another incarnation. |
| A write under the key of a closed journal (4 of 20,000) | A join closed a journal just after its owner had claimed a slot. | The checker assumed that only a takeover closes a journal. The closing CAW expects an image from before the claim, so that owner has no pool and no lock. The checker exempts exactly this case. |
| No journal could be reused (2 of another 20,000) | While any slot was damaged, a join kept every journal with allocation state, since that slot might need it. I had taken that for an acceptable limit. | Recovery notes in the archive that it has freed the slot. |
