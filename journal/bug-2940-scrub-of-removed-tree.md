# Bug 2940: `scrub` reports damage in a tree that `remove-tree` has freed

**Found by** an independent model tester, by reading the code, and shown on real mounts.

**Symptom.** `remove-tree` removes a directory that a running `scrub` has already entered. The freed blocks are then reused or trimmed.
`scrub` prints `bad_checksum` for the directory's files, with their old paths, and exits with 4. It also stores that result for `status`.
In two runs, one with `trim` and one with a new file, it listed 32 and 29 of 40 files. After `rm -r` it exits with 0.

**Promise.** `scrub` works while the volume is in use, and exit code 4 means that the listed files are damaged. A healthy LUN causes no report of damage.

**Cause.** The remover frees a file and its leaf without writing either (`MayBeFreedWithParent`). After a mismatch, `Scrub::ScrubInode` in
`tools/fsck/scrub.cc` reads the inode again, and takes an unchanged record as proof that the file still owns the blocks.
By reading, `DirectoryWalk::MayStillBeLinked` has the same fault: a freed leaf that still has the entry of an overwritten inode gives `dangling_entry`.
So has `DirectoryWalk::ReadTrieBlock`, for an overwritten trie block below an unchanged bucket.

**Fix.** Before an online walk reports a problem of a live file or bucket, it reads the directory's inode, and drops the problem unless that has a link.

**Test.** `tests/regression/bug_2940_scrub_of_removed_tree.py`.
