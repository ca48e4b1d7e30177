# Bug 2860: `trim` ignored the unmap granularity

**Found by** an independent model reviewer of 0.4.0, with a model of an array behind `SG_IO`.

**Symptom.** `trim` reported all free space as unmapped. An array that frees only whole granules kept 26% of it at 16 MiB, 67% at 42 MiB and all at 256 MiB.

**Cause.** The node read neither the granularity nor its alignment, and unmapped batches of 64 MiB at the boundaries of groups.

**Fix.** It reads both from the Block Limits page, and sends and counts only whole granules. A batch starts at the group in which the previous one's incomplete granule begins.
If a granule does not fit in a batch, `trim` fails and says so. A larger batch was rejected: an unmap without an answer keeps its pool records, and half of them end the incarnation.

**Tests.** `ScsiLargeRegionTest.TrimUnmapsAndCountsWholeGranules` and `ScsiFilesystemTest.TrimRefusesAGranuleThatExceedsABatch`. No real array with such granules was available.
