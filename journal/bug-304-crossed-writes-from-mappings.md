# 304: crossed writes from mappings deadlocked two nodes

**Found by** three independent model testers (reports "data", "field" and "history").

**Cause.** Each node faulted on its buffer between two parts of a write. The page read waited for the peer's write lock, whose release waited for the end of the peer's write.

**Fix.** The barrier of a release ends after a second without a WRITE, if a page read of another file is waiting. The interrupted write then continues, unless a peer has
changed the contents in between; in that case it is short.

**Failed attempt.** The first version always failed the next part, although the peer of a crossed write only reads. Evicting the writer gave `EIO` on both healthy nodes,
and failing the page read would raise SIGBUS.

**Tests.** `tests/regression/bug_304_crossed_writes_from_mappings.py`, which hangs on 9daeea5, and `FileKeysTest.InterruptedWriteFailsOnlyAfterAPeersChange`.

**Cost.** Each crossing takes a second. So does each page fault on a file that a peer writes continuously, as before, so one of the two writers can be much slower.

**Open.** One writer completed 2 writes in 10 s, and the other 1,811 (`no_writer_starves`, an expected failure). In a failed attempt, a writer gave up its
minimum hold if a peer had the file's page key. Both then made only 6 to 32 writes in six of eight runs, probably because most writes crossed, and one run still gave 17 against 403.
