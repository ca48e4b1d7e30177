# Bug 3642: `send -i` and `snapshot diff` reported damage on a healthy LUN

**Found by** an independent model tester, with the load `churn`. Release 0.4.0 has it too.

**Symptom.** The node logged `damage at sector N: invalid record`. The backup was right, because it then compared all files.

**Cause.** The copy of a directory that belongs to all projects can name a parent that no snapshot retains. Once that parent was freed, `GetSnapshotBody`
returned its tombstone as an empty leaf, and decoding that as an inode reported damage.

**Fix.** `ReadInodeAtEpoch` gives `ESTALE` for it. That also covers a freed file in `CheckFileUnchanged`, and a count whose snapshot a peer has deleted.
Such a diff still compares all files (bug 2903).

**Test.** Case 3642, which failed in both variants before. The two siblings have no case.
