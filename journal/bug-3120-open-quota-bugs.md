# Bugs 3120, 3121 and 2205: what remains open in quotas

**Found by** the model that fixed the other bugs of quotas, by reading the code (3120, 3121), and by independent model testers (the others).

None of these loses data.

| bug | symptom | cause | why it is open | test |
| --- | --- | --- | --- | --- |
| 3120 | A file with three links, or with links under two quotas, grows while one is charged, and the unlink there moves it to the other beyond its limit. | A file is charged to one project, and an unlink is never refused. | [No rule that the inode can support](bug-3120-files-without-a-project.md#links-in-two-projects) ends it. | case 3120 |
| 3121 | A file with three links loses its last one in the charged project, whose next recount omits it. It counts nowhere until a link changes, or another project's recount finds it. | An inode does not list its directories. | A flag for links in several projects would change the format. | case 3121 |
| 2205 | A node ends while it charges the linked files of a moved directory to the volume's own project, which is not counted. They stay charged to the old id. | The walk has no stored request. | A request would make the whole volume counted. | case 2205 |

For 2205, the transfer could precede the deletion of the project, but a recount of that project would take the files back.

## The partial fix of 3121

A recount changes `base_usage` only if the usage was inexact. So the node of an unlink under a quota remembers that value, and requests the other projects' recounts if the next count changes it, whichever node walks.
One of them takes the file, and the first project is recounted once more.

**Tests.** `3121.files_return_after_deletion_of_linked_copy`, and `QuotaAdmissionTest.FileReturnsToTheProjectOfItsRemainingLinks` with its mutant.

**Cost.** Such an `rm` recounts every counted project once. So does a `remove-tree` that shares its recount with an unlink of a file with three links.

**Left open.** The value is only in memory. A project without a quota is not watched, since its next recount may follow a `remove-tree` much later, and would then recount the volume for nothing.
An automatic recount takes no file whose links are in several projects, because of bug 3843.
