# Bug 3120: files and directories that no quota limited

**Found by** the model that fixed the other bugs of quotas, by reading the code.

| symptom | cause | fix |
| --- | --- | --- |
| A file that is created or opened inside a removed tree grows without a limit. | The resolver gives no project there. | The open follows the parents through the removed root, which keeps its `parent`. |
| So does a deleted file that is reopened through `/proc`, or opened just after a peer's unlink. | An orphan stores no directory, and only an earlier writable open had recorded the project. | Each lookup and open records the directory in memory, and the writable open resolves it. |
| A directory whose count takes over half a lease period enters a quota unchecked. | The rename admitted the counted part. | It fails with `EXDEV`, as every rename between projects does on ext4 and XFS. |

If an ancestor has been freed, the project cannot be known. On a volume with a quota the open then fails with `ESTALE`, and a create with `ENOENT`. Refusing every
writable open of an orphan was rejected: an ordinary `open` that races with a peer's replacing renames could then fail.

**Tests.** `QuotaAdmissionTest.FilesInARemovedTreeKeepItsQuota`, `DeletedFileThatIsReopenedKeepsItsQuota`, `FileThatIsDeletedAfterItsLookupKeepsItsQuota`,
`DeletedFileOfAFreedDirectoryIsNotReopenedForWriting` and `DirectoryThatIsNotCountedInTimeStaysOutside`.

**Cost.** 16 bytes per recent lookup, one read per ancestor at such an open, and the two refusals.

## Links in two projects

**Fix for one quota and two links.** The XOR then identifies the other link's directory. If that is in the charged project, the rename of a link to a project without a quota keeps the charge.
That costs one lookup of ancestors. The tests are `3120.usage_stays_within_quota`, which reported 10 MB of 4 MB before, and `QuotaAdmissionTest.FileStaysChargedWhileItsOtherLinkIsInTheQuota` with its mutant.

The rest stays open, with the expected failures `two_quotas` and `three_links`. Each general rule has a counterexample.

| option | counterexample |
| --- | --- |
| Keep the charge in the project with a quota when a link leaves it | With two quotas, the file grows in the first, and the unlink there moves it to the second. |
| Admit the growth in every project that has a link | The inode stores only the XOR of its directories, which identifies none among three or more. Format 3 has no field for a second project. |
| Refuse the unlink that moves the charge | With one link in the charged project and two in the other, the charge moves when one of those two is deleted. Refusing that leaves a file that nobody can delete. |
| Refuse links between projects with `EXDEV` | The rename of a directory with one of the links separates them too, and the manual allows both. |
