# Listings of a large directory that peers change

## Problem

GDAL lists a file's directory at each open, and closes it after about 1,000 entries. 100 opens among 50,000 files took 65 to 77 s
while two peers added files (target: 5 s), and 1.9 s without them (target: 1 s; FUSE's floor was 1.2 s). **Both targets are missed.**

A rename is all-or-nothing to every reader, and the manual says that a stream is a snapshot from its first `readdir`.

The figures below are from a 32-core virtual machine with a load average of 57 to 93: three nodes on modest, of which two call
`mknod` in a loop, and one reads 1,000 entries with `scandir` and closes the directory.

## Where the time goes

The trie has about 2,000 blocks. The writers change it every 4 ms, so two passes agree only during a pause. A pause covers two passes
and about six round trips, and the writers then run three times as long. **Back-to-back listings therefore take ten or more passes each.**

Wrong guess: that decoding and encoding 50,000 entries for each stream matters. That happens between two pauses, when the lister
would wait anyway. The largest items of the profile were in the passes: two lookups in the record cache for each leaf, and a copy of its
body into a `std::map`. The trie also outgrows one generation of that cache (16,384 records), so leaves were decoded again.

## What was built

A pass keeps each resolved block with a digest of its images (`ResolvedBlock`). If the next pass reads the same digest, it shares that
block. The last passes of up to four directories of 129 to 8,192 blocks are retained for the next listing. The two parts were not
timed separately. The protocol is unchanged.

| three alternating runs | before | after |
| --- | --- | --- |
| with writers, ms for a listing | 1,001; 1,035; 792 | 453; 501; 570 |
| creates/s meanwhile | 234; 241; 217 | 230; 212; 226 |
| creates/s in the second before | 233; 261; 264 | 225; 188; 272 |
| without writers, seconds for 100 listings on a new mount | 2.29; 2.65; 2.42 | 1.77; 1.84; 1.58 |

| `bench/programs --only='opens*'`, with GDAL | before, one run | after, two runs |
| --- | --- | --- |
| with writers, seconds | 76.8 | 22.8; 19.3 |
| creates/s meanwhile (in the second before) | 353 (391) | 306 (384); 345 (417) |
| without writers, seconds | 2.14 | 2.21; 2.09 |
| the same on FUSE's floor | 1.6 | 1.4; 1.6 |

That gain is larger, probably because the directory grows for as long as the run lasts. The writers lose 10 to 20% of their rate.
Without writers, the time is unchanged. Most of it is FUSE's floor, and the contents key takes about 6,600 CAWs for its marks.

## Roofline

A pass is 8 MB in 2,000 commands. The bandwidth allows 2.3 ms, and 128 commands in flight at 1 ms allow 16 ms. It takes 27 to 48 ms, with
about 7 µs of the disk server's CPU for each command. So pauses cannot give less than about 150 ms for a listing, or 15 s for 100.
The target needs one or two passes for each listing, without a pause.

## Other options

Only the first was built.

| option | verdict |
| --- | --- |
| 512 or 2,048 reads in flight during a pause | With 512, those passes took 30 to 46 ms, and the others 27 to 48 ms. 2,048 was no faster. Removed. |
| Large reads | Trie blocks come from the writers' pools, between the inodes: one block in 26. It needs an allocator that keeps a trie's blocks together. |
| Validate only a prefix, and read the rest on demand | About 50 times fewer reads for GDAL. But after a rename between the prefix and the rest, the stream shows both names or neither, or must fail. |
| Serve a recent snapshot | It misses a completed rename. |
| A shorter gap, or one pause for several listings | It slows the writers, or stalls them for longer. |
| Read again only the leaves that differed | The others may have changed meanwhile, so the result is of no single instant. |
| Accept a changed leaf whose stamp was committed before the pass began | A pause would need one pass instead of two. But the children of a split are plain images with random stamps, and nearly every pass here finds a split. |
| Read the writers' journals at one instant, and take `previous_body` of each later intent | One pass and no pause, which could meet the target. But a leaf that changed from A to B, to A and to C looks like one that changed once. An intent would need the stamp of the image that it replaces, which changes the format, and deferred intents need a model. This is the option to try next. |
