# Bug 904: fchmod gave EPERM after a peer's chown

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** The new owner's `fchmod`, `fchown` and `futimens` on a descriptor from before a peer's `chown` gave EPERM.

**Cause.** `setattr_prepare` compares the kernel's cached owner, without a request.

**Fix.** A change of a regular file's owner recalls the open key of each peer that has the file open. That peer's helper
then calls `statx`. A recall of the size key would also drop pages.

**Test.** `tests/regression/bug_904_descriptor_after_peer_chown.py`.

**Cost.** Two reads per change of owner, and a wait for each such peer, up to its takeover.

**A wrong first version** answered that `statx` like any other, so it waited for the file's writer, which was inside its
`chown`. Concurrent calls then took 10 to 20 s. It is now answered like a permission check.

**Directories and write-only creations** stayed open in 0.4.0, because neither had a key that lasted as long as the descriptor. Now an
OPENDIR stores the open key. It waits for that write for at most 1 s, so that listings work while the LUN stalls writes. It then reads the inode
in the background, for a change that overlapped the `open`. Such a change can be missed for that one round trip.

| alternative, not built | why not |
| --- | --- |
| Push to the holders of the path key. | It is free, but a directory gets that key only about 2 s after its `open`. |
| One key per node for all open directories. | Every `chown` of a directory would wait for every node that lists anything. |

One run each, for 241 directories with 2 ms of latency, on a busy host:

| command | seconds | reads | writes |
| --- | --- | --- | --- |
| first `find` | 5.4, then 5.8 | 4,725, then 4,969 | 21, then 262 |
| second `find` | 3.7, then 4.2 | 3,478, then 3,719 | 29, then 269 |
| `scan` | 0.37, then 0.24 | 1,951, then 2,184 | 1, then 235 |

## Write-only creations

A size key for every handle ended this case, but [was undone](bug-2554-lock-at-old-end.md). An open key would add a compare-and-write to each publish.

**Fix.** The inode names its creator, and the first of that node's reports that can list the handle. So the push also goes to the creator if that report is missing or lists the file (`FindOpenCreator`).

**Test.** `regression.904.new_owner_after_write_only_creation.*`, which was an expected failure.

**Cost.** None for the creator. A `chown` of a file that a peer has created within the last two heartbeats waits for that peer, up to its takeover.
