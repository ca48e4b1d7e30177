# Bug 2234: an unreadable copy fails changes of the live record

**Found by** seed 5000754, in which `open` with `O_TRUNC` gave `EIO` although the file's own sectors were intact. It has not been shown on real mounts.

**Cause.** The first change of a record after a cut copies it, and `ListOlderCopies` reads the previous copy to carry on its list of older ones. A medium error there fails the change.

**Not fixed.** The call has no effect, and nothing is lost. Treating the copy as missing would let a transient error remove that record from all earlier snapshots. Listing the unreadable
copy without its predecessors would need a reader that follows chains. The simulator still rejects the error if it hits a change of a file's contents.
