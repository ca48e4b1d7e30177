# Bug 503: two bad sectors of a peer failed writes to unrelated files

**Found by** an independent model tester (report `seeds`), from seed 915186951.

**Symptom.** With a live peer's key list and journal both unreadable, appends to one file in 32 gave `EIO`, some after
their commit.

**Cause.** The search for a key's holders returned the error of the journal of a node that holds its row unlisted.

**Fix.** It reads that node's slot instead, and recalls the key unless the slot shows that the node has been recovered.

**Test.** `UnusableKeySectorTest.RecallReachesAnUnlistedHolderWhoseJournalIsUnreadable`.

**Cost.** None without damage.
