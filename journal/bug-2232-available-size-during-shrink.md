# Bug 2232: a follower's `FIONREAD` omitted bytes that it had just read

**Found by** seed 5006152, without a fault.

**Symptom.** A follower read bytes that a peer had appended, while another process on its node opened the file. After the read, `FIONREAD` still showed the earlier size.
The manual names a read as the remedy for that.

**Cause.** The open ends the [suspension of the size](shared-files.md#followers) by a shrink, which lowers the node's lower bound on the kernel's size before the kernel applies it.
The read then compared its end with that bound, and not with the size in the low 32 bits of the suspended one. So it did not wait for the shrink.

**Fix.** The read makes both comparisons for as long as the kernel may have a suspended size.

**Test.** `PreemptedFollowerTest.AvailableSizeCoversAReadDuringTheEndOfTheSuspension`, and the mutant `read_waits_for_end_of_suspension`.
