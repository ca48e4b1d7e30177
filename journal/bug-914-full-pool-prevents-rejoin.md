# Bug 914: on a full thin pool, a node could not rejoin

**Found by** an independent model tester.

**Symptom.** A node that had been taken over stayed out, and its reads waited. An unmount exited with 1.

**Cause.** Both need a new journal, whose sector had never been written, so the array had to allocate it.

**Fix.** Each new incarnation writes a filler into every block of the next 256 journals that starts with zeros. Nodes do
that rather than `mkfs`, so that existing volumes get it too. A full pool thus allows about 250 mounts, unmounts and
rejoins.

**Test.** `ThinJournalTableTest`.

**Cost.** A read of 128 KiB per incarnation, 32 CAWs at the first, and one at every eighth.
