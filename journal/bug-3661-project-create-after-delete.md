# Bug 3661: with 256 projects, `project create` failed after `project delete`

**Found by** an independent model tester.

**Symptom.** For a few seconds, the command claimed that the volume still had 256 projects.

**Cause.** A project's id cannot be reused until its deleted snapshots, including that of its last count, have been erased.

**Fix.** If only such ids are unused, the call waits for the erasure. It gives `ETIMEDOUT` if that outlasts the call's timeout.

**Test.** Case 3661, which failed before.
