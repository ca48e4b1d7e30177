# Bugs 2510 and 2556: a 32-bit `open` of a small file gave `EOVERFLOW`

**Found by** two independent model testers of 0.4.0.

**Symptom.** A 32-bit `open` without `O_LARGEFILE` failed on a node that followed the file. It also failed after a peer had truncated a file of over 2 GiB.

**Cause.** The kernel compares its cached size with 2 GiB before it sends OPEN. That size was suspended, or old.

**Fix.** Sizes are no longer suspended by default (bug 1901), and the lookup of a closed file has the true size (bug 2551).
The lookup of a 32-bit `open` also ends a suspension, and lowers a size that the watchdog has raised.

**Test.** `regression.2510.*`. The first report's case used `int $0x80` in a 64-bit process, which the node does not recognize as a 32-bit call; the cases now build a 32-bit program.

**Cost.** That of bug 1901.
