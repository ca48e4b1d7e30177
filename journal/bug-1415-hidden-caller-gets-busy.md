# Bug 1415: a hidden caller's `rename` or `rmdir` gave a false `EBUSY`

**Found by** an independent model tester. It was a regression of the fix of bug 1304.

**Symptom.** `rename` and `rmdir` of names that no other process used gave `EBUSY`, for regular files too, with no change by a peer.

**Cause.** Hidden callers share thread id 0, so `LookupHistory::FinishLookup` can record an unrelated open directory as the target.
`RemoveUnlessMoved` then concluded that a peer had moved it.

**Fix.** `RemoveLookedUpEntry` omits that check for thread id 0.

**Test.** Deleted, because [hidden callers are refused](hidden-callers.md) since 0.4.0.

**Cost.** The fix of bug 1304 never applies to hidden callers. The lookup history can still record the wrong node id for them.
