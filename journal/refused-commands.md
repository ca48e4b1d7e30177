# A compare-and-write that the device refuses

## Problem

A medium error on one inode's sector revoked the incarnation, three times for one `write`, and
discarded the dirty data of every other file.

## Why it revoked

A journal commits by omission. If a refused intent has reached the medium after all, and its
transaction leaves the list of uncommitted ones, it reads as committed once the sector recovers.
Closing the journal was the simple way to prevent that.

## Options

| option | result |
| --- | --- |
| Assume that a refused command wrote nothing | Rejected. `RefusedIntentThatReachedTheMediumNeverCommits` shows a failed `chmod` taking effect. |
| Commit all dirty data, then rejoin | Rejected: advisory locks would still be lost, and each failing call would use an incarnation. |
| Read the sector back; if that fails too, keep the transaction listed | Chosen. |

The listed transaction is aborted in the journal, and its rollback is repeated at each heartbeat
interval. The record leaves the cache, so the next transaction fails at its read and lists nothing.
The list has 24 entries. The node rejoins only when a 13th transaction is stuck in this way.

A refusal after an unanswered copy of the same command needs a drain, because the expected image
may still be there for that copy.
