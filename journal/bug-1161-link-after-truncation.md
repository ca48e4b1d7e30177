# Bug 1161: `link` directly after a truncation stalled for 10 s

**Found by** an independent model tester.

**Symptom.** `link` of a file with a writable mapping took 10 s, if the truncating thread was a hidden caller or already waited for the inode lock again.

**Cause.** `Link` wrote the pages back before it recorded that it holds the inode lock. The writeback waited for the pin of the truncation, which
ends when the helper has passed that lock.

**Fix.** `Link` calls `RecordInodeLock` first. Every other request that writes pages back under the inode lock already did.

**Test.** `bug_1161_call_after_truncation.py`. Only its variant `link` fails without the fix.

**Cost.** None.
