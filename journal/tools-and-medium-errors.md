# Operator tools and unreadable sectors

## Problem

One unreadable sector in an unused slot failed `status`, `metrics`, `fsck` and `mkfs`. Each read the slot table
with one command, and the error named the table's first sector.

## Decisions

`AdminVolume::ReadInto` bisects a refused read. One bad sector among 2,048 then costs 22 more commands. The
sector-by-sector loop that `fsck` had would cost 2,048, on each poll of `status`.

| unreadable sector | behavior | reason |
| --- | --- | --- |
| a slot | counts as damaged | `mkfs` already treats a damaged slot as a node that it cannot fence. |
| a record that is readable in only one of two reads of the in-use check | the volume may be in use | The images cannot be compared. |
| more than 64 in one range | error | An unreadable device must not pass as blank. |
| metadata in use, in a repair | error | After a temporary error, rebuilding the record would destroy files. |
| a new region record, in `grow` | error | Compare-and-write cannot replace it. A plain write could land late, after another `grow`, and reset a region that is in use. |

Tolerating errors in every read of the slot table would have been unsafe. The maintenance lock read the table
again to fence nodes, and would have skipped a live node after one temporary error. It now uses the table that
the in-use check has confirmed.
