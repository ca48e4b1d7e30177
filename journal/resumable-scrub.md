# A scrub that resumes, in bounded memory

## The problem

A scrub of 400 TB takes days, and started over after an interruption. It kept a digest of every leaf and the address of every directory block:
73 MB for 5 million files, or 135 GB for 10 billion.

## The checkpoint

| option | verdict |
| --- | --- |
| A local file with the work stack | Another host cannot resume, and the stack's blocks go stale. |
| The last finished directory in the order of names | It needs each directory in memory, and repeats all of a large one. |
| A position in the tries | Chosen. It takes a few bytes per level, so it fits in a sector. |

Only empty buckets merge, so an entry's position never decreases. The checkpoint is the lowest position that is queued or running. A stack would keep that
at the start, because each worker's children bury the others'; the queue is therefore ordered. A leaf on the checkpoint's path that splits between
two runs is verified again with all that is below it.

Storing it makes `scrub` a writer. It registers no key on SCSI, since that would replace the key of the host's node, and it checks the superblock before
each compare-and-write, because it takes no lock against a format.

## Memory

The leaf digests let a repeated walk verify only what may have been renamed.

| option | verdict |
| --- | --- |
| A digest per directory, as the tester proposed | Each new tile would make the next walk read its whole directory's data again. |
| Compare a leaf's stamp with the journals at the start. | Rollbacks and splits write plain images, which have no stamp. |
| Keep the digests up to 58 million leaves, and beyond that only notice new directories. | Chosen. A larger scrub can miss a file that is renamed during it, and the manual says so. |

Directory blocks are now remembered only while their directory is being read. By calculation the peak is 0.9 GB of digests, up to 40 bytes per directory, and
0.4 GB for the inodes that later walks verify. `bench/checks` measured 27 MB for 200,000 files and 35 MB for 2 million, at 35,000 files/s with 128 workers.
