# 1253: a write keeps a stale page across a rejoin

- **Found by** simulator seed 6068960, on ff7fc499. Later commits run that seed differently, and pass it.
- **Symptom.** As in [bug 970](bug-970-truncation-blocks-page-drop.md), a mapping shows its own lost store just after the rejoin. Here the node paused during a write
  to a file with dirty pages, and no truncation ran.
- **Cause,** from a trace of that seed. A writeback arrived just before its kernel inode was retired, and then waited for the next session. Its locked page blocked
  the drop of the later ones, until `DropPagesBeforeRejoin` timed out.
- **Fix.** A writeback that waits for a session fails as soon as its handle has. On ff7fc499 with that change, the seed drops the pages at 4.877 s instead of 5.134 s, and passes.
- **First attempt.** The same change had been undone, because the node rejoined no earlier and two directed tests passed without it. By reading, the drop
  also waits for the write's inode lock, but only after the pages are gone.
- **Test.** `PageReadTakeoverTest.RunningWritebackKeepsNoPageUntilTheRejoin`, whose variant with reservations fails without the fix.
- **Cost.** None: the writeback gets the same error earlier.
- **Scope.** The simulator omits the watchdog, which expires such pages on real mounts. It was not reproduced there.
