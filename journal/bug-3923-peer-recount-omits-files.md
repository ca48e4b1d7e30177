# Bug 3923: `project recount` omitted shared files while a peer was counting

**State:** partly fixed.

**Found by** an independent model tester, on real mounts. The fix of [bug 3843](bug-3843-recounts-never-end.md) introduced it.

**Symptom.** A file counted in no project (bug 3121). `project recount` of a project with a link exited with 0, and did not charge it.

**Cause.** Only the command's node knows that the count must take every file. It left the request to the peer that was already counting the project.

| option | verdict |
| --- | --- |
| Store the kind of the request in the catalog | No field of a project's entry is spare. |
| Walk the peer's snapshot too | The peer can finish first, and delete the snapshot. |
| **Delete the peer's snapshot** | Its count could not have satisfied the command, and the command's node then takes the next snapshot. |

**Fix.** The command deletes that snapshot once, unless its node is walking it too. It leaves a first count, which takes every file, and on which a new quota waits.

**Tests.** Case `3923.recount_finds_omitted_file`, which found a usage of 0 before; `RecountRequestTest.CommandReplacesTheCountOfAPeer` with its mutant.

**Cost.** The peer's partial count is discarded, so the earlier usage applies until the command's count has ended.

**Open.** A peer can still finish the count: after an adoption, or if it takes a snapshot at the same moment. The expected failure is `3923.recount_after_adoption_finds_omitted_file`.
