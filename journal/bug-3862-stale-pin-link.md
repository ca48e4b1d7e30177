# Bug 3862: a node aborted while it emptied a pin list

**Found by** the simulator: seed 400018079 at commits c357cdb1 and 8c77266a.

**Symptom.** A node with open, deleted files ended with `std::out_of_range` just after it had rejoined.

**Cause.** `UnpinListPrefix` reads a list's head and then its elements, one after another. If an element has been pinned elsewhere in between, its `previous_sector` names a record that
the attempt has not read, and the editor looked that up with `std::map::at`. A damaged link had the same effect.

**Fix.** Such a link counts as broken. The runner validates the records after that error, and repeats the attempt if one has changed.

**Test.** `AbandonedPinListTest.LinkToARecordOutsideTheListDoesNotEndTheNode` stores such a link. Only the seed shows the race.

**Cost.** None.
