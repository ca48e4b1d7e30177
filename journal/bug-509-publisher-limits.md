# Bug 509: a publisher refused valid batches

**Found by** an independent model tester (report `clients`).

**Symptoms.** Under an `RLIMIT_FSIZE` of 1 MiB, 64 files of 32 KiB failed with `EFBIG`. In a chroot, a path that contained
the name of a mount outside the volume gave `EXDEV`.

**Causes.** The library writes a batch to one file, and the kernel applies the limit to its offsets. The node took each
mount whose parent the chroot hides for a mount inside the volume.

**Fixes.** A batch above the limit continues at a fixed offset, and the node then applies the limit to each file. Splitting
the batch was rejected, because a repeated path must fail it as a whole. A node of 0.2.0 answers such a batch with `EINVAL`.
The fix of bug 405 removed the second cause.

**Test.** `tests/regression/bug_509_publisher_limits.py`. **Cost.** One `getrlimit` per batch.
