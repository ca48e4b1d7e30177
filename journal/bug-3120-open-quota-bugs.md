# Bugs 3120, 3121 and 2205: what remains open in quotas

**Found by** the model that fixed the other bugs of quotas, by reading the code (3120, 3121), and by independent model testers (the others).

None of these loses data. No fix below was built.

| bug | symptom | cause | why it is open | test |
| --- | --- | --- | --- | --- |
| 3120 | A file with three links, or with links under two quotas, grows while one is charged, and the unlink there moves it to the other beyond its limit. | A file is charged to one project, and an unlink is never refused. | [No rule that the inode can support](bug-3120-files-without-a-project.md#links-in-two-projects) ends it. | case 3120 |
| 3121 | A file with three links loses its last one in the charged project, whose next recount omits it. It counts nowhere until a link changes, or another project's recount finds it. | An inode does not list its directories. | A flag for links in several projects would change the format. | case 3121 |
| 2205 | A node ends while it charges the linked files of a moved directory to the volume's own project, which is not counted. They stay charged to the old id. | The walk has no stored request. | A request would make the whole volume counted. | case 2205 |

For 3121, the node of the unlink could remember the file, and request the other projects' recounts if its own walk then misses it. That fails if a peer walks or the node
ends, and lets one `rm` recount the whole volume. For 2205, the transfer could precede the deletion of the project, but a recount of that project would take the files back.
