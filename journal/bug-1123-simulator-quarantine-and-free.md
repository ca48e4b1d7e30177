# Bug 1123: the simulator rejected an `ENOSPC` during the release of a quarantine

**Found by** simulator seed 3082340, at commit 32a461a2. It is an error of the checker.

**Symptom.** "No fault explains an error", for a write that gave `ENOSPC` while the bitmaps had 229 free blocks.

**Cause.** The volume was full when the write began. A restarting node had returned its quarantine to the bitmap, but its updates of the
region's hint and of its slot were delayed, and nodes count a quarantine until its slot changes. A concurrent truncation then freed 83
more blocks. The checker allowed for either of the two, but took the larger where it had to add them.

**Fix.** For each instant since the last commit that cleared a pool record, the checker adds them. Before that commit the freed blocks
may include the quarantine, so it keeps the previous bound.

**Test.** `QuarantineCountTest.SpaceCheckerCountsAnUnfinishedReleaseOnceBesideOtherFrees` checks the bound to the block, in both directions.
