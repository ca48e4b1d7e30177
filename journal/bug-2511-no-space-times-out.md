# Bug 2511: `ETIMEDOUT` instead of `ENOSPC` while a peer deletes files

**State:** open.

**Found by** an independent model tester of 0.4.0.

**Symptom.** A peer creates and deletes five empty files a second. An `fallocate` of 25 MiB more than is free waits for a lease period, and gives `ETIMEDOUT`.

**Cause.** `SpaceWait` gives `ENOSPC` only when no slot reports any orphan. Slots report a count, but neither the size nor the age of their orphans.

**Options, from reading; none was built.**

| option | result |
| --- | --- |
| Give up when the available space has not grown for five grace periods, as root's reserve does | Wrong. A peer whose frees stall then causes `ENOSPC`, on which a commit discards accepted writes. |
| Wait only for the frees that were pending at the start, by adding up the decreases of each count | Wrong. Nodes that each write and delete one file in a loop would get `ENOSPC`, although their files always fit. |
| Report an upper bound of the pending blocks in the slot, and give `ENOSPC` if the sum cannot cover the deficit | Exact. It needs a trailing field, for which 0 means unknown, and a bound for removed trees. This is the fix to try. |

**Test.** `tests/regression/bug_2511_no_space_times_out.py`, an expected failure.
