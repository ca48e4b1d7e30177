# Bugs 1762 and 1763: a second mount under a running node's name

**Found by** an independent model tester, in the fix of bug 1541.

**1762.** On the disk server, a second mount of a name on one host takes over a sole node that has been stopped for 16 s. That node loses its unsynced
writes, and its `fsync` gives `EIO`. Release 0.3.2 refused the mount. Synced files are intact, and the window stays in quarantine.

**1763.** A clone's first mount is interrupted after 16 to 31 s, on a host that has the original mounted. Every retry is refused, with the advice to end the
original's node.

**Cause.** `FindPredecessors` cannot tell whether the running process in a slot uses this LUN or the one that it was cloned from. It treats a live slot as a
remote node's, and a slot in recovery as in use.

**Open.** No fix was tried, and no test is committed. Comparing the LUN's identity with that of the running process would replace both guesses.
