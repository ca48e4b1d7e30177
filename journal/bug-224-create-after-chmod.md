# Bug 224: a create committed after the chmod that forbade it

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** A listing after `chmod 755` was empty, and a slow node's file appeared later.

**Cause.** A change read the parent's permissions, but its commit did not depend on them.

**Fix.** Once the intents of a user's change are on the device, it confirms the permissions by its directory key or by
another read. Whoever sees a later `chmod` then also finds the intents, and decides them.

**Test.** `DirectoryKeysWithoutLeaseTest.CreateDoesNotCommitAfterAChmodThatForbidsIt`.

**Cost.** A round trip for a change by a user other than root in a directory without a key.

**Rejected, and left open.** A new kind of key that `chmod` recalls would change the protocol, and would miss a third
node and the caller's own.
