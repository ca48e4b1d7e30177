# Bug 1124: a batch of the client library could wait for longer than two lease periods

**Found by** simulator seed 4032823, in a run of new seeds.

**Symptom.** On a full volume, four nodes failed in turn. One `Publish` waited for space for 2.6 lease periods, and did not time out.

**Cause.** Each file of a batch, and each of the steps that publish a large file, was a call with a timeout of its own.

**Fix.** They share the batch's timer. A step that takes less than a heartbeat interval still completes after the deadline, so a large batch
that proceeds at an ordinary pace does not fail.

**Test.** `PublishTest.BatchHasOneTimeout`.
