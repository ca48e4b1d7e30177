# Hashing a temporary name by its stem

## Problem

`t.png.tmp` and `t.png` hashed to different leaves, so a rename placed two intents, and the CAW rate limits publishing.
In a prototype that knew only `.tmp`, one leaf took the modest LUN from 3,346 to 4,430 tiles/s by itself (6.0 to 4.5 CAWs
per tile; 64 nodes with 16 threads, virtual time, one run). A deferred rename also needs both names in one leaf.

## Options

| option | verdict |
| --- | --- |
| A new hash for the whole volume | `upgrade` would have to rewrite every directory. |
| A flag in the directory's inode | A lookup does not read the inode. |
| A flag at the end of an interior bucket | A node of format 1 that resumes after the upgrade would ignore it, and answer `ENOENT`. |
| The stem for the first 8 levels, and the name below (the prototype) | A few dozen names with one stem make a chain of 8 blocks, each a round trip of a listing. |
| **A second type of interior bucket, chosen at each split** | Chosen. |

A split hashes names if most of the leaf's names share a stem. It does not do so in the top two levels, where one such
leaf would cost the whole directory its gain for good. So a frequent stem costs two levels, and affects 1/64 of the other
names at most. Below a bucket that hashes names, including all that format 1 has split, renames cost what they did.

A rename within one leaf stores both names in the intent. With names of 240 bytes that never fits, so each rename would
split the leaf without separating them. Names of more than 128 bytes are therefore their own stems. The hash is keyed, and
from depth 7 on it always covers the whole name, so no choice of names exhausts the 21 levels.

The patterns (`tests/format/name_stem_test.cc`) are those that rsync, rclone, git, browsers, Hadoop and
`mkstemp("NAME.XXXXXX")` are known for; they were not traced. Names such as `tmpk2_x9abc` do not determine their target.
`NAME~` and `NAME_tmp` are not covered.

## What failed

Once two deferred renames could share a leaf, 3 of 300 seeds failed with "a record changed outside a transaction".
`ResolveEntryIntents` moved a renamed entry to the end, so a leaf's bytes depended on the order in which a node had learnt
the outcomes. Entries now keep their index.
