# The linearizability search and concurrent appends

**Problem.** `history.faults_on_shared` failed under both sanitizers with "undecided after 3000000 configurations". In
`AppendLockWorkload`, reads return only two cells, so the order of *n* concurrent appends shows only in the final read, or never if a
truncation follows. Each order is a state of its own, and the search tried up to *n*! of them. Slow builds have more concurrent calls.

| option | verdict |
| --- | --- |
| a higher limit, or fewer concurrent appends | Rejected: the first only moves the failure, and the second weakens the test. |
| the final read decides the order | It decided both recorded histories, one in 0.35 s. It does not help where a truncation removes the cells. |
| every read decides the index of its values, and all other values are one value | Chosen, as `ObservedCellsModel`. Unobserved appends cost 2^*n* configurations instead of *n*!. |

Both rules only remove orders that no read permits, or merge states that no read distinguishes.
`test_observed_cells_model_agrees_with_its_workload` compares the verdicts with those of the plain model on 3,000 random histories, and
`test_concurrent_appends_are_decided` has 14 concurrent appends.
