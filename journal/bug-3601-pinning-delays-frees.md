# Bug 3601: a node that pinned its open files delayed all frees

**Found by** an independent model tester, without a fault. No release has it.

**Symptom.** A node had 12,000 files open, and a peer deleted them. The pins took 1,855 commits and 1,853 conflicts, against 325 and none in 0.4.0. An unrelated file was freed after 16 s instead of 5. Under load, the volume filled.

**Cause.** An attempt is withheld if the cache shows that it would miscompare, and any other cached version counted for that. A pin reads its inodes past the cache, which still had them from before the unlink.
So each first attempt was withheld, and `PinOrphans` halves its batch after each attempt.

**Fix.** The cached version counts only if it has arrived after the attempt's read was issued (`RecordReader::IsSuperseded`). That also covers the other transactions that read past the cache.

**Test.** `OpenFileLimitTest.OlderCachedInodesCauseNoConflictWithThePin`. **Cost.** None is known.

**Open.** The tester saw 0.4.0 fall behind in that load too, for up to 10 s: a longer report finds more open orphans.
