# Open files of a node that has not reported them

## Problem

Under space pressure, reclamation skipped a node that had missed three heartbeats, and honoured only its last
report. With its heartbeats 10 s late, a healthy node lost 293 of 293 open, deleted files on a 95% full volume,
and 254 of 403 on an empty 400 TB volume while a peer ran `rm -rf`. Waiting for the takeover instead stops every
writer for 10 s (membership-split.md). The test that showed the loss had been given a wait of two heartbeats.

## Options

A silent node's open can only be known if it wrote something first. Only the last two rows were built; the
numbers in the others are arithmetic.

| option | why not |
| --- | --- |
| An open waits while the node's heartbeat is overdue | A node can pause just after an open that was in time. |
| The reclaimer suspends the node, and opens check for that | Protects nothing opened before the suspension, so old files, which are the ones deleted, still cannot be freed. |
| Keys replace reports, grace periods and pins | Every create would need a key, every release a read of a row, and a full row matches too much. A lookup would no longer protect the open that follows it, and open orphans would still fill the queues. |
| A key per group in which the node creates files | About 2 CAWs per 110 tiles at best. At 9 tiles/s per node, or on an aged volume, nearer 2 per 9. |
| **An open has a key** | Readers already have a size key. Other opens of existing files pay one CAW. |
| **A create stamps the inode** with its incarnation and its next report's number | No command. The reclaimer reads the inode anyway. |

Reports stay the normal mechanism. The release transaction consults keys and stamps only for nodes whose grace
period has not ended, so it usually reads nothing more. A node that pins instead of listing is never skipped.

An open of a file without links can race with a release that has already read the keys. That open rewrites the
inode, so the release conflicts. `spec/unreported_open.pml` checks this, and fails without any one of five rules.

## Wrong guesses

- The stamp was first a hash in `device_number`, which regular files did not use. `loss_epoch` had just taken that
  field. Two bodies with 8 more bytes still fit an intent, so the stamp is now exact.
- The stamp was first taken before the inode's block was allocated. A report can start during that wait and miss the
  handle, so it is now taken with the handle.

## What remains

A node that has been taken over, or has left a slot whose two sectors are both damaged, is unprotected until it has
rejoined.
