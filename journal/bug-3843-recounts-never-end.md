# Bug 3843: projects that share hard links recounted each other without end

**Found by** an independent model tester, on real mounts. Release 0.4.0 does not have it.

**Symptom.** After one recount, or the upgrade, three projects with links to the same files stayed `(being counted)` on an idle volume. The files' charges kept moving, so writes gave
`EDQUOT` at random. Two projects did the same if their counts overlapped.

**Cause.** Each count took every file that it found, and requested the previous project's recount. The [rule that omitted this request](recount-requests.md#files-that-store-their-project)
held only for two counts in turn.

| option | verdict |
| --- | --- |
| Take the file without a request | A project without a link has omitted the file, and would end too low. |
| No automatic recount takes a file with links elsewhere | The move of a directory with one link would take the file out of a quota that has another. |
| **It takes one only from an uncounted project, or into a quota from a project without one** | A file passes these three classes once, whatever the order of the counts. |

**Fix.** Rule Q9. A first count, and one that a command has started, still take every file, once. Each transfer now requests the previous project's recount.

**Tests.** Case 3843, `RecountRequestTest.OverlappingRecountsOfProjectsThatShareFilesEnd` and `QuotaTakesBackAFileThatKeepsALinkInIt`.

**Cost.** Automatic recounts correct the state of [bug 3121](bug-3120-open-quota-bugs.md) less often. Only the node of `project recount` knows that its count takes every file, so a
peer that walks in its place [does not](bug-3923-peer-recount-omits-files.md).
