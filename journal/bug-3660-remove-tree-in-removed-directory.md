# Bug 3660: `remove-tree` in a removed working directory gave `EACCES`

**Found by** an independent model tester.

**Cause.** The kernel answers the command's removal probes for a removed directory itself. The node takes a missing probe for the refusal of a security module.

**Fix.** After `EACCES`, the command reports `ENOENT` if the path does not exist, as `rmdir` does. The node's check is unchanged.

**Test.** Case 3660, which failed before.
