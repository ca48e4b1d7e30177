# 908: shrinks went to a retired kernel inode

**Found by** an independent model tester, on a mount without root.

**Symptom.** After a takeover, a new descriptor kept its old size after a peer's truncation, and that peer's calls timed out.

**Cause.** The helper chose a descriptor in `/proc` by device and inode number, which a retired kernel inode shares with its successor.

**Fix.** It also compares the node id, from `name_to_handle_at`.

**Test.** `tests/regression/bug_908_shrink_of_retired_inode.py`, which fails on 9daeea5.
