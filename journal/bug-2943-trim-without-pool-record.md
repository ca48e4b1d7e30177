# Bug 2943: `trim` never ends on an idle node whose pool records are all in use

**Found by** an independent model tester. A seeded scenario met it on a frozen volume with 4 pool records. It was then shown with the default of 64.

**Symptom.** A volume is 96% full, and its free space is in fragments of 128 KiB. A program writes 7 MB to a temporary file and discards it. `trim` on that node
then runs without progress or output: 6 of 6 runs reached their timeout, and the first occurrence lasted 120 s. A later write on the node ends the state.

**Promise.** `trim` runs beside the nodes, and exits with 0 or 1.

**Cause.** The pool has blocks of 64 groups, and is less than three times its target, so `Allocator::ShrinkPool` keeps it. `SpaceTrimmer::TrimFreeSpace` in
`node/space/space_trimmer.cc` needs an unused pool record, and only waits for one. After a heartbeat interval it returns the same `next_group`,
and `RequestTrim` in `cli/trim_command.cc` repeats the step without a limit.

**Fix.** If no record is unused, the trimmer returns an unreserved group to the bitmap. A step ends only after it has made progress, or with `ETIMEDOUT` after a lease period.

**Test.** `tests/regression/bug_2943_trim_without_pool_record.py`.
