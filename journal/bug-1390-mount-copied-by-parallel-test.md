# Bug 1390: a parallel test kept another test's mount alive

**Found by** a run of `.ci/run`. It is an error of the tests.

**Symptom.** In `UmountReturnsAfterTheNodeHasCommittedAndLeft`, `umount` returned while the node was still live.

**Cause.** A new mount namespace copies every mount, and Linux ends a filesystem only with its last mount. Many regression
cases create such a namespace. The first guess, a node that missed its heartbeats under load, was wrong.

**Fix.** ctest starts every test that can mount through `tests/run-isolated`. No test's steps or limits changed.

**Test.** Beside a loop of `unshare --mount sleep 1`, that test fails without the launcher and passes with it.
