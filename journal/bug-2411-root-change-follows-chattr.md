# Bug 2411: root's running change could follow a peer's chattr +i

**Found by** a review of the known issues. A create by root that had read its directory before a peer's `chattr +i` could commit after that had returned.

**Cause.** Only other users' changes read the directory again once their intents were in place, since no mode applies to root. The flags came later.

**Fix.** Root's changes make that check too, once a directory of the volume has had a flag. That shares the switch and the single cut of tree removal, so the format is unchanged.

| alternative | why not |
| --- | --- |
| Always check. | Built: `PrefetchedTimesAdvanceInTheRoundTripOfTheEntry` shows the extra round trip, which every `tar -x` by root would pay in each new directory. |
| A cut at each `chattr` of a directory | Not built: `chattr -R` would stop all nodes once per directory. |

**Test.** `CreateByRootDoesNotCommitInAnImmutableDirectory`, and the mutant `root_confirms_directory_flags`.

**Cost.** On such a volume, and on one that has had a tree removal, root's change of a directory without a key takes one more read.
