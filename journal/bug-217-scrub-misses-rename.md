# Bug 217: `scrub` exited with 0 after skipping a renamed subtree

**Found by** an independent model tester, in the report "operator".

**Symptom.** A directory moved from an unvisited parent to a visited one. Its damaged file was not listed.

**Cause.** `scrub` walked the directories once.

**Fix.** It repeats the walk until no leaf has changed, up to ten times. A later walk verifies the entries of changed
leaves, once each. It skips files whose creation stamp is later than the slot table at the start, or it would never catch
up with an ingest. Exiting with 8 after any change was rejected, since the lab's volume always changes. So was a set of
all visited inodes, which takes tens of GB.

**Test.** `ScrubTest.FindsWhatMovesIntoAVisitedDirectory`; `DoesNotChaseNewFiles` bounds the work.

**Cost.** Directories are read 2 to 10 times, files in changed leaves up to twice, and each leaf takes 9 to 18 bytes of memory.

**Open.** A file that is renamed past all ten walks is missed, and in the leaves that looks like a create and an unlink.
It has then passed through a leaf that changed between the last two walks. 0aaf361 listed those directories as unverified and exited
with 8. It was undone, since no scrub during an ingest could then succeed. `tests/regression/bug_217_scrub_misses_rename.py` is an expected failure.

A walk of a temporary snapshot would end that. `scrub` works on the device, without a mount and without the
node's transactions, so it cannot create one. The snapshot would also retain all deleted files of the volume for the days that a scrub takes.
A scrub of a project's snapshot, by its path, misses nothing.
