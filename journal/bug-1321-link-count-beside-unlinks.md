# Bug 1321: `st_nlink` kept its old value while unlinks of one file overlapped

**Found by** an independent model tester, in the fix of bug 221.

**Symptom.** Beside four `rm -r` of a file's hard links, `stat` on their node gave 401 after a peer had seen 3.

**Cause.** During a removal, replies give the count from before it. That count came from the node's last reply, which
the previous removal had raised. So it passed from one removal to the next.

**Fix.** A removal reads the count first, and a reply adds at most 1.

**Cost.** One more inode read for the removal of one of several links.

**Test.** `tests/regression/bug_1321_link_count_beside_unlinks.py`. Without the fix the excess was 398.

**Rejected.** Raising replies only to 2 lets two overlapping removals take the kernel's count to 0, which is bug 221.
A `stat` cannot wait for the removal after its query, because the size bounds assume that the reply follows at once.

## A peer's unlink during a local one

**Cause.** The node took the lower count for its own commit, so `stat` gave 1 too many until that commit.

**Fix.** `stat` returns the count in the reply even if the kernel discards that reply. During a removal, the helper first makes the kernel discard it, and the node replies with the exact count.

**Test.** `count_after_peer_unlink_during_local_unlink`, which fails on 0.3.2.

**Cost.** A helper call per `stat` of a file while one of its several links is being removed.
