# Requests for recounts

## Problem

In 0.4.0 a usage could stay wrong for good (bugs 2408, 2206, 2661 and 2904). The simulator skipped its comparison after any link, removal, move or dropped change,
so it ran in 55 of the 500 fixed seeds.

## When the request is stored

| option | verdict |
| --- | --- |
| After the commit, as in 0.4.0 | A node can fail in between. |
| In the same transaction | A transaction changes one page of the catalog, and a move concerns two projects. |
| Before it, valid for that epoch only | Every move makes a cut, so each would need two more transactions on the catalog, and frequent cuts would starve it. |
| **Before it, valid for 32 epochs, and lowered when the count starts** | 20 moves back and forth store 2 requests and cause 2 counts (`MovesShareTheirRequestsAndRecounts`). |

A request without an end would make a node of 0.4.0 count for ever. The format stays at version 3.

The first version left such a request to the maintainer of the catalog, a lease period later. Case 2904 then waited over 90 s, and case 2661 took 29.5 s. The
requesting node now starts the count after a heartbeat interval without a cut: 12.5 s and 11.7 s.

## Moves without a recount

[The first design](quotas.md#directory-moves) avoided recounts after moves, because a job that publishes directories into a huge project keeps it counting.
That is now the cost. A second walk after the cut could show that nothing had changed, but a single field cannot tell whether another transaction relies on the request
that the move would then withdraw. That needs a change of the format. Meanwhile the move still transfers its count, so the reported usage is right at once
unless the tree changed during the rename.

## Files that store their project

A count sees only its own tree, so it omits a file that is charged to it but has no link there. Whoever takes that file later must request the previous project's
recount. Two projects with links to one file would then recount each other for ever.

| option | verdict |
| --- | --- |
| Request it only if the walk has found all links | Seed 2701100005500 ended one file too low. |
| Never take a file with links elsewhere | `project recount` could not correct such a file. |
| **Also request it unless the inode has changed since that project's count** | The second count of a pair finds the first one's change, and requests nothing. |

That did not end the recounts of three projects, and [bug 3843](bug-3843-recounts-never-end.md) replaced it.

## Usages that 0.4.0 has stored

No field of a project's entry is spare. A count now resets the satisfied request to 1, which 0.4.0 reads as "counted". 0.4.0 left the request's epoch there, so any
other value, or a count of the first two epochs from before this node's mount, gets one recount.

## Results

The simulator compares the usage in all 141 of the 500 fixed seeds that end with a counted project. It accepts only a recount that a full volume keeps from ending, and
the state of [bug 3121](bug-3120-open-quota-bugs.md). Without the latter, 1 of 1,500 new seeds failed (3120110); its cause was not traced.

Volumes on which release 0.4.0 had shown bugs 2651 and 2661 recovered after a mount by the new release. `OldUsageTest` covers the recount.
