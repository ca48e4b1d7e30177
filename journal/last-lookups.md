# Walks that end without a request

## Problem

A lookup from a directory key is provisional, and the walk's last request confirms it. Some walks have no such request: an
`O_PATH` open, one that leaves the directory by `..`, and one whose error the kernel derives, such as EISDIR. Without read leases
they still relied on a clock: 0.5 s since the last confirmation, plus the kernel's entry timeout of 0.2 s. After `evict` and a
peer's rename, all four calls of `WithoutReadLeaseTest` used the old name.

## Options

| option | verdict |
| --- | --- |
| Keep the kernel's entries | Impossible without a clock. A walk through them sends nothing, and their timeouts stop with the virtual machine. |
| Make `evict` wait 0.7 s | Leaves the hidden pause. |
| No entries, and a journal read for every lookup | Exact, but 18 more serial round trips for a tile six directories deep. |
| Confirm the first lookup of each walk | `openat(descriptor, "b")` after an earlier `open("a", O_PATH)` sends the same requests as one walk of `a/b`. |
| **No entries, and an unconfirmed answer only if the caller's path shows that another lookup follows** | Chosen. One look at `/proc/TID/syscall` per walk predicts the rest of it. A caller that the node may not trace pays the journal read per component. |

Nodes with a valid read lease are unchanged: every takeover waits for that lease, and for a further second.

## Cost, with `read_leases=off`

`bench publish --depth 6 --uid 65534 --threads 16 --size 4096 --directories 64 --duration 3s`, one node, flash profile, three
alternated runs on 32 cores at a load of 50:

| per tile | reads | CAWs | node's CPU, µs | tiles/s |
| --- | --- | --- | --- | --- |
| before | 9.5; 9.7; 9.9 | 2.2; 2.2; 2.1 | 507; 520; 586 | 904; 872; 806 |
| after | 10.7; 11.0; 10.8 | 1.9; 2.0; 2.0 | 1,507; 1,519; 1,699 | 486; 505; 499 |

The commands stay saved (without keys a tile took 65 reads), but the FUSE requests return. A wrong answer outweighs that.

## What needs a kernel change

- A flag on LOOKUP that says that the walk continues in this mount would replace the look at `/proc`. It would also cover the one
  case that the path cannot show: a walk that continues into another filesystem, mounted below the renamed directory. The limit of
  0.5 s since the last confirmation stays for that.
- FUSE timeouts are relative. A node that is stopped between its check of the lease and its reply grants that one entry late. An
  absolute expiry would prevent that.
