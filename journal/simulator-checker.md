# Checking linearizability with a witness instead of a search

## Problem

A history has up to 64 nodes, operations that stay open for several leases, and operations whose
outcome is unknown for ever. 100,000 seeds leave a few milliseconds per history, and a checker that
gives up on hard histories would skip exactly the interesting ones.

## Options

Only the chosen one was built. The costs of the others are reasoned, not measured.

| option | verdict |
| --- | --- |
| Wing and Gong search over the whole namespace | a listing depends on every running change of its directory, so `k` such changes give up to 2^k states |
| one search per name | fast, but blind to half a rename, to cycles and to `rmdir` against `create`: the promises that matter most |
| search per group of names, with renames kept inside a group | exact for files, but directories connect the groups again |
| rescan the tree on the LUN at each commit and explain each difference | exact, but the cost grows with the tree |
| **take the order of changes from the LUN, and check it like any other order** | chosen: linear time, whole namespace, every errno |

When a journal CAW executes, the simulator looks up the names of that process's running operations
before and after it. An operation whose entry changed gets that instant as its commit tick. The
checker then uses only the history: it replays the changes in tick order on a sequential model,
requires each tick to lie within its operation, and requires every other result to hold in some state
during its operation. A wrong tick can only reject a correct history. As a side effect, the outcome of
an interrupted operation is known exactly, and a success without a commit is a durability violation.

The price: one node never runs two changes of the same name at once, or the change could not be
attributed. The kernel's directory lock gives a real mount the same restriction.

## File contents

A write takes effect in the lock holder's memory, so the LUN has no witness for it. Each file gets a
depth-first search that tries operations in the order of their returns. The state is the contents
plus the chain of volatile writes, and losing the last of them is one more kind of step. The workload
bounds the ambiguity: at most 4 running changes per file, and a whole read after at most 10. A search
that exceeds its budget fails the seed.

## Fencing

The first plan was to attribute each command to an incarnation and to restrict the closed ones. A
process that rejoins sends commands that belong to no incarnation, so the rules were turned into ones
that hold for every command at every instant (`write_checker.h`). They are stricter: a live node's
write outside its window is caught too, and at the moment it executes.

## Permissions, attributes and locks

Modes, owners and extended attributes get a witness in the same way as entries: the commit after
which the inode shows the requested value.

Permissions could not be part of the sequential model. A transaction re-reads its parent's inode but
puts no intent on it, so a create may pass its check, a peer's `chmod` may commit, and the create may
commit after that. The options, of which only the last was built:

| option | verdict |
| --- | --- |
| an intent on the parent in every change | Every create would have to win one sector per directory, which the design exists to avoid. |
| `chmod` locks every leaf of the trie | Exact, but a transaction of unbounded size. |
| **each permission must have held at some instant between the invocation and the commit** | Chosen, and stated in docs/manual/guarantees.md. It still rejects any cached mode: a lookup that used the cached inode failed at seed 11. |

Locks have no witness, since a node decides between its own processes in memory. Each grant gives two
intervals per byte, certainly held and possibly held. The first must not overlap a conflicting one,
and the second must explain each refusal. That needs no search, and it misses only a wrong order
among requests that overlap in time.

## Publication after a loss

The first rule accepted `EIO` from any `rename` of a process that had ever lost a write, and never
demanded it. Now the error needs an unconfirmed write or a lock on the very file that the name
pointed to. The converse needed no new search step: a committed `rename` or `link` by the writer's
process confirms the write, so the search may no longer drop it, and the final read fails the seed.
