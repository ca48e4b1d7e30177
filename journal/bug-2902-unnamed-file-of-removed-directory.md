# Bugs 2902, 2656 and 2506: an open file forgot its project

**Found by** independent model testers, in release 0.4.0.

**Symptom.** An `O_TMPFILE` file whose directory was removed (2902), and an open file of a removed tree (2656), grew without limit. `fstatfs` of a deleted file
logged damage at sector 0 (2506).

**Cause.** Each write resolved the file's directory again, and stored "no project" over the last one. `ReduceToQuota` read the empty `parent` of an orphan.

**Fix.** A node records the project when it creates a file or opens it for writing, and keeps it if a later lookup finds none. `statfs` uses that record for a
file without a name. A first version recorded it only if the node knew of a quota, and case 2902 still failed: a node learns of a limit with its next commit,
and `O_TMPFILE` has none. It now does so whenever a project is counted.

**Test.** Cases 2902, 2656 and 2506, and `QuotaAdmissionTest.DeletedFileShowsTheQuota`.

**Cost.** On a volume with a counted project, an open for writing reads the file's ancestors. The file's first commit needed them anyway, and they are cached
for the epoch.
