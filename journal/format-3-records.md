# The records of format 3

## Problem

An intent holds a record's new and previous value in one sector, which leaves 472 bytes. Format 2 stored the previous value as
the one range between the first and the last changed byte. In an inode that range can be the whole body, so each field counted
twice. A review of 0.3.2 measured a largest inode of 232 bytes, which left about 4. The journal had 466 of 472.

Five designs needed fields: the fix of [bug 702](bug-702-repair-guesses-rename.md), cheaper renames and unlinks, snapshots with
quotas, shared files, and ACLs with `chattr`. Together they add 36 bytes and 8 flags to the inode, two tags of 10 bytes to an
intent, and 4 bytes to some extents. An oversized intent gives `EIO`, and no test computed the largest one.

## Options for the inode

The sizes are counted by hand, except the last row's, which `record_size_test.cc` computes.

| option | largest intent | verdict |
| --- | --- | --- |
| Append the fields to type 12. | over 550 | Does not fit. A paused node of format 2 would also drop them when it clears a hint. |
| Variable-length integers, and a mask of the fields that are present | no smaller | A sector has 512 bytes whatever it holds, so only the worst case counts, and that does not shrink. Changed lengths also move every later field. |
| Three extents in a tagged inode, as the snapshot design proposed | fits that design's 16 bytes | Does not fit the other designs. Files from 384 to 640 KiB would need a tree node. |
| The previous value in another sector of the inode's block | unlimited | A second CAW per oversized intent, a rule against late writes, and a change in all three readers. |
| The ACL in the block of extended attributes | 14 less | Possible later. But `setxattr` could then change permissions, so it would need the recalls of `chmod`. |
| **Fixed offsets, a patch list, and a byte limit for the extents** | **464** | Chosen. |

With fixed offsets and the extents last, no change moves a field, and the intent stores only the changed ones. No transaction
changes both the extents and an attachment or link, so those fields now count once.

The first count still exceeded the sector by 3 bytes with five extents of 22 bytes. Their file offsets now take only as many bytes
as the largest needs, and the root is limited to 95 bytes. Files below 64 GiB keep five extents, and larger ones have four. That
limit also replaces the snapshot design's special case: birth epochs count against it, which leaves three or four extents.

Eight bytes are spare, which is little more than before. The difference is that all planned fields are included, and that
lowering one constant yields up to 43 more without converting any inode.

## Other decisions

| subject | decision | rejected |
| --- | --- | --- |
| Inodes of format 2 | `DecodeRecord` converts them in memory, so the first intent has both values in the new layout. The first version forgot the reverse: a repair before the upgrade wrote inodes that the previous release could not read, which `UpgradeTest` caught. | Decoding both types in `DecodeBody`: the first intent would hold two whole bodies, which does not fit, and code that compares encoded bodies would see changes that are none. |
| Paused nodes of format 2 | The new header flags are upper bits of the body size, which format 2 rejects as invalid. | Another checksum seed, as the snapshot design proposed. It has the same effect, but every tool that computes a checksum would need the rule. |
| Sectors 2 to 7 of an inode's block | Sector 2 is the second deferred body, and 3 to 7 hold 2,560 bytes of inline data. | 3 KiB of inline data without the second body. A small tile needs both, and that body raised the prototype's peak from 7,918 to 13,328 tiles/s. |
| `Inode::parent` | It always means the directory of the entry. The contents mark is a flag, and `pin_links` is a field of its own that shares the 14 bytes. | Separate bytes for `pin_links`. An orphan has no entry. |
| The entry that an inode names | 24 bits each of the stem's and the name's hash, which is 8 levels of the trie. | Only the stem's hash. Buckets of type 15 select by name. |
| The journal's epoch | The allocation log has 21 orphans instead of 22. Its checkpoint threshold stays 14. | One run less, which would make checkpoints more frequent. A peer must be able to add the epoch to a full journal, so it cannot displace an entry at that time. |
| Usage deltas | 8 bytes instead of the proposed 7, so that each displaces exactly one run. | |
| Holders of a shared lock | An entry whose range repeats the previous one takes 5 bytes instead of 22, so a block holds 815 holders of one range. The limit of 186 in `advisory_locks.cc` is not raised yet. | A bitmap of slots. A lock is void when its holder's incarnation ends, and a bit cannot tell a slot's next owner from its last. |

## The commit hook

`ChangeGuard` had one user, and ran in `Session::Run`. Reclamation bypassed it, and it saw neither new records nor the value
that a deferred intent gives a leaf. It is now a list of `CommitHook` functions in `TransactionRunner`, and the loop that
runs recalls between attempts moved there too, so that a hook works in any transaction. The hooks precede the reservation of
room in the allocation log, because a snapshot's copy is a block and an orphan.

## Code for peers of release 0.2.0

A node of 0.2.0 cannot mount format 3, so two protections against it are deleted. A peer no longer decides the entry's intent
before it changes a new file's inode, since every rename now writes that inode. The prototype of the second deferred body does not
need that rule either: its rename has an intent of its own. A holder of a contents key no longer rewrites a state record that
is marked already, which saves a CAW per acquisition (`ContentsKeysTest.MarkedTimesAreCachedAgainWithoutAWrite`).
