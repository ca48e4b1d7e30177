# Bug 2962: a series that moves or links a marked file cannot be received

**Found by** an independent model tester. Release 0.4.0 dropped the mark, and received such a series.

**Symptom.** A file has the mark of lost writes in the base. Then `repair` rebuilds its directory, or a directory with another link of it moves into the project.
`send -i` exits with 0, but `receive` fails at that backup, even into a new directory. So no later backup of the series can be received either.

**Promises.** Z2, Z3 and Z5.

**Cause.** The receiver's file has the mark, so `rename` and `link` give `EIO`. `CreateHardLink` returns that error. `DetachEntry` clears the mark, and assumes that a
member will replace the file. After a `repair` none does, so `CheckChanges` reports a modification.

**Fix.** If the mark prevents a rename or a link, `receive` records the path in its staging directory and clears the mark. It sets the mark again
before the snapshot, unless a member has replaced the file. The record makes that survive an interruption.

**Test.** `tests/regression/bug_2962_receive_of_marked_file.py`.
