# Bug 3924: a file with two links counted in no project

**State:** partly fixed.

**Found by** an independent model tester, on real mounts. The fix of [bug 3843](bug-3843-recounts-never-end.md) introduced it.

**Symptom.** A file with links in two projects was charged to a third, and counted nowhere after that one's recount. Release 0.4.0 leaves such files after renames, so an upgrade sufficed.
So did the end of a node between the rename of a directory and the transfer of its linked files.

**Cause.** The recount of the stored project omits the file, and rule Q9 keeps the other projects' automatic recounts from taking it.

**Fix.** The recount that replaces a usage of 0.4.0 takes every file. That happens once for each project, so the recounts still end.

**Tests.** `OldUsageTest.RecountTakesFilesWithLinksInOtherProjects` with its mutant. Case `3924.upgrade_keeps_file_counted` found a usage of 0 before, and is skipped unless `OLD_BINARY` names that release.

**Cost.** The upgrade can move the charge of a shared file between two projects, as each recount of 0.4.0 did.

**Open.** The interrupted rename, with the expected failure `3924.move_before_crash_keeps_file_counted`. Its stored request does not say that the count must take every file, as in
[bug 3923](bug-3923-peer-recount-omits-files.md). For that reason the fix also needs the requesting node to do the count. Undoing Q9 would make the recounts of an idle volume endless again.
