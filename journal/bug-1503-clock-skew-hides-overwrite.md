# Bug 1503: clock skew hid an overwrite from `rsync`

**Found by** an independent model tester.

**Symptom.** A node whose clock was 30 s ahead wrote a file. 5 s later, a peer overwrote it with as many bytes. The modification time
advanced by 2 ns, and `rsync --archive` kept the old contents. A directory's time advanced by 1 ns.

**Cause.** Both times used one rule: if the previous time is up to a minute ahead, add a nanosecond. `rsync` compares whole seconds.

| option | verdict |
| --- | --- |
| Add a second instead | Each write moves the time further into the future. Not built. |
| Follow the fastest clock that heartbeats show | It would also order different files for `make`. But one wrong clock would date every node's files, and the manual promises the writer's clock. Not built. |
| Use the own clock unless it equals the previous time | With a clock that has not ticked, the third change repeats the first time. Not built. |
| **Use the own clock, and add a nanosecond only within its current second** | Chosen. |

The change time keeps its rule, because it must advance, and a later one only makes `tar -g` copy more. A directory's two times now
advance separately. Whether they are due still depends on the change time: with the modification time, nodes with different clocks
would rewrite a shared directory's record at every change.

**A mistake.** A write buffer derived its change time from its modification time, so the first build let the change time follow a clock
that stepped back. The new test found that, and the buffer now keeps both.

**Test.** `ChangeTimeTest.ModificationTimeFollowsTheWritersClockInBothDirections`, and the mutant `modification_time_from_own_clock`, which is
the old rule. In the tester's script, the time now goes back by 25 s, and `rsync` copies the file.

**Cost.** No command. A modification time can decrease.

**Left.** Two clocks can show the same second at the two writes, and `make` and `tar -g` compare times of different clocks. The manual
has the remedies.
