# Bug 1811: a node's transactions kept each other from committing

**Found by** `PublishTest.BatchHasOneTimeout`, after an unrelated change had shifted its random numbers.

**Symptom.** With writes of 5 s, none of a batch's 200 files was published in 40 s. That happened in 5 of 82 runs with different random numbers.

**Wrong first answer.** The failure was taken for chance, and the test got a file in a directory of its own, which cannot conflict. That hid the bug, and is reverted.

**Cause.** A trace of the commands showed a livelock. The root's leaf has a mirror, so each file needs two intents. Concurrent transactions of one node sent theirs at
once, and different ones won the leaf and the mirror. Each waited for its data's write, rolled back, and started again at the same instant as the others.
Any two records do this, such as the leaves of a rename. Claims do not help, because they order nodes.

**Options.** Rolling back at the first miscompare frees the records sooner, but the transactions still wait for their writes and restart together. Random delays would have to be
as long as the slowest write. A queue per record needs a new wait with its own bound.

**Fix.** Two compare-and-writes against one image cannot both succeed, so the node no longer sends the second. `Transaction::RegisterReplacedImages` takes all of a
transaction's images in one step or reports a conflict, and the usual retry follows. A commutative change of a bitmap is exempt, since it survives a miscompare.

**Test.** `BatchHasOneTimeout` has its old workload, and passed in 122 of 122 such runs. `PublishTest.FilesOfOneLeafDoNotRaceForIt` counts the data writes while the
first is in flight: 1, and without the fix 3 (mutant `own_images_registered`).

**Cost.** A hash lookup per changed record, and no command. A transaction whose intent is delayed now also delays its node's other changes of that record, as one whose commit is delayed always did.
