# 1253: a write keeps a stale page across a rejoin (open)

- **Found by** simulator seed 6068960, on ff7fc499. Later commits run that seed differently, and pass it.
- **Symptom.** As in [bug 970](bug-970-truncation-blocks-page-drop.md), a mapping shows its own lost store just after the rejoin. Here the node paused during a write
  to a file with dirty pages, and no truncation ran.
- **Cause.** Unknown. The time of the rejoin suggests that `DropPagesBeforeRejoin` timed out.
- **Failed attempt.** A writeback was made to fail as soon as its handle had, instead of waiting for the session. The seed then passed, but the node rejoined no earlier, and
  two directed tests passed with and without the change. It was undone.
- **Scope.** The simulator omits the watchdog, which expires such pages on real mounts. It was not reproduced there, and has no expected failure.
