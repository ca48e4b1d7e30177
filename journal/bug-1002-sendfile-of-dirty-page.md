# 1002: `sendfile` returns a paused node's dirty page

**Found by** an independent model tester.

**Symptom.** A node with a dirty mapped page was paused and taken over, and a peer overwrote the file. Until the node resumed,
its `sendfile` returned the old page.

**Cause,** by reading. The watchdog's invalidation unmaps and locks the page, and then waits for its writeback. That stops page faults, but
`sendfile` reads a valid page without its lock.

**Failed attempt.** A watchdog that failed all requests at the expiry removed the page. It cannot tell a takeover from a mere pause, however:
after a pause without a takeover, `msync` gave `ENOTCONN` and the store was lost.

**Test.** `tests/regression/bug_1002_sendfile_of_dirty_page.py`, an expected failure.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
That ends this bug, and its case is an ordinary one.
`make test-sendfile` runs it in a guest, where it passed on 6.12.124. It skips on a kernel without the change.

## After 0.4.0

On a SCSI LUN, [the host check refuses](host-check.md#the-sendfile-defect) a kernel that serves `sendfile` from its page cache.
