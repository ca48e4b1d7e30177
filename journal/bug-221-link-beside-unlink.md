# Bug 221: link gave ENOENT for an existing file

**Found by.** An independent model tester, in the namespace report.

**Symptom.** While another name of the file was being unlinked on the same node, 935 of 12,000 calls failed.

**Cause.** A LOOKUP or GETATTR gave the kernel the new link count before the unlinking thread decremented it. The kernel
refuses a link to an inode whose count is 0.

**Fix.** `LinkCounts` keeps the old count in replies while the removal runs, and makes later ones wait until its thread
has applied the reply.

**Test.** `tests/regression/bug_221_link_beside_unlink.py`.

**Cost.** One inspection after the removal of one of several links.

**Rejected, and left open.** The same error remains possible if a peer adds the second link between the lookup and the
commit of a local unlink.

**Still open.** On de1f4f1, the tester's script got `ENOENT` once in 4,000 rounds, on a loaded machine. The cause is not known.
