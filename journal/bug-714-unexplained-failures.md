# Bug 714: three unexplained observations

**Found by** a review of the project's own records. None led to a change or a new test.

| observation | result |
| --- | --- |
| `bench/array-outage` had 52 calls with `EIO`. | That predates unlimited waits. One run with 64 nodes had none, in either fencing mode. |
| `history.fencing` failed once with `ENOENT`. | Not reproduced, and no traceback exists. The test now kills its writers' process groups, which removes the suspected race. |
| Seed 82014236 took 35 to 41 s of CPU time. | On 9daeea5, the profile is led by work on the slot table: `IsResponsibleFor` 24%, `memmove` and `memcmp` 30%, `ReadSlots` 7%. The seed now passes in 11 s. Why it does so much of that work was not traced. |
