# Bug 231: `fallocate` succeeded on a full volume

**Found by** an independent model tester (report `space`).

**Symptom.** With 84 KiB free, `posix_fallocate` of 300 MiB beyond the end of a 400 MB file succeeded.

**Cause.** The check credited all blocks of the file, wherever they were.

**Fix.** It counts the holes in the range. The report proposed to credit the part below the file's size, which is wrong
for sparse files.

**Test.** `AllocateSpaceTest`.

**Cost.** A range that exceeds the free space has its extent tree read.
