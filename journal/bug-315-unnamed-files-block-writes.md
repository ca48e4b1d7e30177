# Bug 315: thousands of open `O_TMPFILE` files blocked another user's write

**Found by** an independent model tester (report `clients`).

**Symptom.** With 14,000 such files open, a write to one more waited 75 s.

**Cause.** At an age of 2 s, the commits of all files started together. Each held its file's mutex while it queued for
the pin list.

**Fix.** The poller runs at most eight such commits at a time.

**Test.** `UnnamedFileTest.WriteDoesNotQueueBehindTheStoresOfOtherFiles`.

**Cost.** At most 800 unnamed files per second move to the LUN in the background.
