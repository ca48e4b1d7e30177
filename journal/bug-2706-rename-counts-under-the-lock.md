# Bug 2706: a rename between projects blocked the node's other renames

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** The rename of 45,000 directories took 33 s on the slow profile, under the kernel's rename lock.

**Cause.** The count of the tree was limited to 100,000 inodes, but not in time, and one transaction per linked file followed inside the call.

**Fix.** The count stops after a second, or after half a lease period if the target's quota depends on it. The linked files are charged in the background. A
recount supplies the rest.

**Test.** Case 2706.
