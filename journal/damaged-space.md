# Allocation around refused sectors

## Problem

One refused data block failed the commit and discarded the file's unsynced writes. The block then went back
to the window, where first fit gave it to the next file. One refused group, region or window record failed
every refill or commit that included it. Of the first 13 cases in `damaged_space_test.cc`, 11 failed.

## Blocks

| option | verdict |
| --- | --- |
| Move the whole extent | Gives up 32 blocks for one sector, and a full volume has no 32 replacements. |
| **Bisect the extent in place, and move the refused blocks** | Chosen. Ten more writes for one bad block. |
| Keep a refused block in the window | It occupies one of 64 records. |
| A list of bad blocks on the device | Needs a new format, and a way to remove entries. |
| **Free it, and remember it in memory** | Chosen. Another node finds it again at the cost of a bisection. The list is dropped 180 lease periods after the last refusal. |

`statfs` still counts refused blocks and the blocks of damaged groups as free.

## Records

A failed transaction does not say which sector was refused, so each suspect is probed by a transaction of its
own. Excluded records are tried again before `ENOSPC`.

- **Group.** The search skips it. A commit that cannot free replaced blocks gives them to a garbage inode.
- **Uninitialized group.** Groups are initialized in order, so it blocks the rest of its region. Skipping it
  leaves a sector that `fsck` reports even if the error was transient, so that happens only in place of `ENOSPC`.
- **Region.** An unreadable one is skipped. The initialized groups of an unwritable one are still used.
- **Window record.** My first idea was to copy it to an unused record. That is unsafe: if the old sector
  becomes readable, recovery frees published blocks. Its consumed runs stay in the ledger instead, and its free
  blocks serve only earlier reservations. A commit with more runs in that record than the
  ledger, which holds 24, has room for copies its data; see [allocator-split.md](allocator-split.md).
- **Recovery** leaves a slot with a damaged window record in quarantine. Freeing the slot would leak the blocks
  after a transient error.
