# Draining a lost path by rotating the reservation key

**Problem.** The blocks of a write without an answer are unusable until a drain, and a drain needed an answer on the same path. While a path
was lost, a full volume therefore kept a write lock from its peers ([bug 1251](bug-1251-unanswered-write-blocks-peers.md)) and used up its reserve
([bug 1252](bug-1252-unanswered-writes-exhaust-reserve.md)). Those files have the prototypes that tried to do without the drain, and failed.

**Decision.** The node fences its own lost paths, as an independent model tester proposed.

1. Heartbeats list the old key and a new one, in the slot and in its backup.
2. REGISTER replaces the old key by the new one on the paths that answer and share no registration with a lost one. Writes continue.
3. PREEMPT AND ABORT removes the old key, which only the other paths still have.
4. Heartbeats list only the new key. The writes under the old one now count as ended.

A recoverer preempts the old key and then the new one. REGISTER needs the old key, so after the first preemption no path can take the new one.
The slot is freed only if both preemptions succeed, because an absent key may belong to an unfinished preemption.

**When.** Only when space is short on some node, when the blocks fill half of the pool's records, or when an unnamed file's inode awaits the drain.
Rotating after every lost write was rejected by reasoning. A rotated path needs a witness to register again, so if the remaining paths fail
before it returns, the node must rejoin and loses its unsynced writes. With enough space, a few unused blocks cost nothing.

**Details that the proposal lacked.**

| case | rule |
| --- | --- |
| A takeover through the backup writes a value that it read earlier. | It keeps the backup's keys. Otherwise it would preempt only the old key, and free the pool of a node that can still write. |
| Peers prefer the copy of a slot that has the later report. | Keys count as listed only with a report that started after they were set. |
| The old key is already absent at step 3, since a deleted path has returned. | A recoverer could also have removed it. Step 4 excludes that, which is why the drain waits for it. |
| The answer to step 3 is lost. | Both keys stay listed, and nothing is drained, until every lost path has answered. |
| No registration of step 2 has an answer. | Writes continue, since either key admits them. Commands that name a key wait for the next attempt. |

**Tests.** `ScsiKeyRotationTest` runs whole nodes on the mock target in virtual time. At each command it checks that both copies of the slot list
every registered key, that no held write can reach reused blocks, and that no write can land after the slot was freed. `ScsiRandomKeyRotationTest`
adds lost reservation commands and answers, pauses, deleted and returning paths, and all three scopes of registrations.
`tests/mutation/safety_rules/key_rotation.toml` has ten mutants. `test_key_rotation_drains_a_lost_path` runs steps 2 and 3 on LIO.

**Failures.** Seed 38 found that both keys stayed listed for ever after a lost answer to step 3, if Linux had deleted the path meanwhile. The checker first
required that no path have a key of a freed slot, and failed 8 of 400 seeds. That was wrong: a returning path can restore a preempted key, and
then carries no write.

**Cost.** No command without a lost path. In `LostPathsCostNoSpace`, `fsync` takes 18.7 s of virtual time, of which 15 s are the command's timeout.
A crash between steps 1 and 4 can cost a LUN reset and a quarantine.

**Limits.** There is no rotation without reservations, with one registration per host, or while the slot or its backup is damaged.
