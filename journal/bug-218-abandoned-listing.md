# Bug 218: killing one process failed another's listing

**Found by.** Independent model testers, in the namespace, field and history reports.

**Symptom.** On a slow LUN, `glob` returned 0 of 3,000 files after two other listers had been killed.

**Cause.** A shared listing ran in the context of one request, and its abandonment reached all requests that waited for
it.

**Fix.** The error of an abandoned request is not shared, and the next waiter starts its own listing.

**Test.** `tests/regression/bug_218_abandoned_listing.py`.

**Cost.** None.

**Rejected, and left open.** Sharing only successes would make the waiters time out one after another.
