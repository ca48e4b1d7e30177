# Splitting the allocator, and its remaining damage cases

## The split

`Allocator` had six jobs in three files, and `AllocationPool` had three. `Allocator` remains the interface for
other modules. Each job is a class that refers only to the earlier members of `Allocator`. Seeds 0 to 999
gave the same digest before and after.

The call from the allocator up to the file layer stays. Having the file layer poll for a shortage would remove
the callback but not the dependency, and would add a polling delay. `commit_request.h` states the lock order.

## A commit with more than 24 runs in a damaged pool record

| option | result |
| --- | --- |
| Log one run that spans the gaps | Impossible where another file's uncommitted blocks are in a gap. |
| Log the whole group as consumed | Those blocks would have no owner, and leak in a crash. |
| **Read the data back and write it to other blocks** | Chosen. It costs I/O only after the commit has failed, and needs free blocks. |

## EIO or ENOSPC

EIO for every search that skipped a damaged record would hide a full volume. Allocation gives EIO only if the
slot table also shows enough free blocks. The volume reserve and the lock reserve apply after either error.

## Failed seeds

| seed | cause |
| --- | --- |
| 21099916 | Pin lists accepted only regular files, so a node whose open lists overflowed reclaimed its own staging inode. Making that inode a regular file failed 7 of 2,000 seeds, because `fsck` checks a file's extents against its size. Pin lists accept mode 0 instead. |
| 21153655 | A quarantine ended in the slot's backup, which peers did not read. Reading it in `statfs` worked, but the periodic read in membership covers orphan counts too, so only that remains. |
| 21094545, 21153156, 20137812 | The checker counted free blocks when the call returned. In each seed they were freed during the call. |
