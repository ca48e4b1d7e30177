# Bug 2941: a count took a file that had left its project

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** A file from before the upgrade to format 3 was renamed to another project during a count, and stayed charged to the one that it had left.

**Cause.** `StoreFileProject` stored the counted project in whatever the snapshot showed, however the live inode had changed.

**Fix.** It skips a file that may have left since the snapshot, and requests another count. A first version compared `parent`, which a snapshot's inode does not
show: every file looked moved, and seeds 24 and 74 found the endless recounts. The change time and the live parent's project decide now.

**Test.** Case 2941.
