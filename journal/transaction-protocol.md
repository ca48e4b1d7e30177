# Transactions: intents with presumed commit instead of lock, redo and apply

## Problem

The starting design locks each record by CAW, commits a redo record in the journal, and applies each
record by another CAW. Publishing a tile costs about 12 CAWs that way; the target is 6. Arrays run
CAW slowly, so this count sets the rate on every profile but flash.

## Options

Counts are derived, not measured. `g` is the number of transactions that share one journal CAW.

| option | CAWs per tile | round trips per transaction | verdict |
| --- | --- | --- | --- |
| lock, commit, apply | 10 + 3/g | 2, then apply | over budget |
| the same, inode written plainly, announced direct commit for fsync, unlock merged into the next lock | 6 + 2/g | 2 | three special cases and still over budget |
| **intents, presumed commit, no apply** | 4 + 3/g | 2 | chosen |
| intents sent together with a staging record (parallel commit) | 4 + 3/g | 1 | a reader must inspect every record of a staged transaction, and an abort must first defeat the missing intents; see below |
| bare CAW on the bucket | 3 to 4 | 1 | a node that was taken over could still change a directory |

## The protocol

- An **intent** is a record image that holds the new body, the previous body (as a difference) and
  the stamp (incarnation, sequence). It is the lock word and the redo record in one.
- A transaction CAWs an intent into every record that it writes or depends on, in parallel with the
  plain writes of its new blocks. When all are known to have succeeded, one CAW on the node's journal
  commits it, together with every other transaction that is ready. There is no apply step: the intent
  stays until the next transaction replaces it.
- The **journal** is one sector per incarnation, kept for the life of the volume. It says: everything
  up to `last_sequence` is committed, except a short list. A closed journal aborts all that is not
  committed. Takeover therefore replays nothing; closing the journal is the whole recovery of the
  namespace.
- A reader that meets an intent needs the writer's journal. "Committed" never changes, so a cached
  journal answers for all but the most recent transactions. "Pending" needs a journal read issued
  after the record was read, and then the previous body is the answer.
- A writer that meets a pending intent backs off, then raises `abort_horizon` in the owner's journal
  by CAW. It writes its own intent directly over an aborted one.
- The owner keeps an aborted transaction on the list until none of its intents exists or can land. It
  resends a CAW with an unknown outcome until it gets a definite answer (after which the expected
  image is gone for good), and rewrites each intent that landed as a plain image of the previous body.
- Once dropped from the list, an aborted transaction looks committed. A reader that read the intent
  before the cleanup and the journal after it would be misled. So the journal carries
  `forgotten_sequence`; for a sequence number up to it, the reader accepts "committed" only from a
  journal image that it had before it issued the record read, or after re-reading the same intent.
- The commit CAW also carries the **ledger**: window blocks consumed and inodes orphaned. A later
  transaction folds the ledger into the slot's window records and orphan queue.

## Costs accepted

- Old and new body share 472 bytes. Inodes and bitmaps are limited to 236 bytes; a bucket whose change
  does not fit is split. This also removed the need for out-of-line long names.
- Each mount uses one journal sector for ever, so the number of mounts in a volume's life is bounded.
- The first read of a record from an incarnation not seen before costs one more round trip.

## A commit in one round trip

The commit "Experiment with a one-round-trip commit, group commit and fan-out" measures the upper
bound: it sends the journal's CAW, the intents, the plain writes and all reads at once, and takes no
care of a partial result. hot-directory.md has all the runs.

| flash | two round trips | one |
| --- | --- | --- |
| creates/s, two alternating pairs of an earlier series | 19,390; 19,231 | 22,960; 22,600 |
| unlinks/s, the same runs | 25,862; 25,791 | 32,143; 31,257 |
| one node, creates/s | 424; 460; 412 | 551; 518; 536 |

That is 18% and 23% in the hot directory. On z/x/y and flat the gain is within the noise. On modest it
loses up to 8%, because fewer transactions share a commit and every conflict wastes a journal CAW.

The first prototype lost names within a second. A peer wrote over one half of a rename, or into the
children of a split that was then rolled back. The measured one commits splits in two round trips and
completes a torn rename.

A safe version makes the journal's CAW a staging record, and calls a transaction committed once that
and all its intents are on the device. It would need a new journal format, an abort that first defeats
a missing intent, the same in recovery and `fsck`, and a rule for an intent that a later writer has
replaced. All that is known technique. I stopped because the round trip comes back for three other
reasons:

1. **Plain writes cannot be defeated.** A create writes its inode, and `fsync` its data. A peer that
   finds that write missing must abort, but the write can still land, and its owner then has every
   acknowledgement and reports success. So it must complete first, which is a round trip, or the inode
   must be a CAW on a block that was initialized in advance. Data has no such way out.
2. **A peer cannot see the parent's validation.** The operation must fail if the directory's mode has
   changed, so that read must precede the last intent. An intent on the parent instead would make every
   change win one sector per directory. Reusing the lookup's read would weaken invariant 6.
3. **The directory's times are read after the intents have landed.** Otherwise a `stat` and a listing
   between the two would miss a change that then does not advance the time. Today that read runs
   beside the commit.

A direct commit on a bucket that the journal has announced has the same three problems. It also covers
only one record, so neither `unlink` nor `rename`, and the announcement would have to accompany every
failed lookup, of which GDAL makes eight per tile. Neither design was model-checked.

## A wrong guess

The first version raised `forgotten_sequence` only for transactions whose intents were known or
suspected to have landed, to spare readers the second read after a plain miscompare. It also took a
reservation conflict on a commit to mean "not committed". Both assumed that only the node resends
commands. Linux repeats an SG_IO command that the adapter requeues, so a first copy can succeed and the
second report either result. Now every aborted transaction counts, and a commit that meets a conflict
reads the journal. The model in `spec/` keeps the narrower rule, which is right for a device that
never repeats a command.
