# What the simulator found

Seeds refer to the commit before each fix; any change to the code or the workload changes what a seed
does. Rates are from the first runs that could show the defect.

## Defects in the filesystem

| symptom | rate | root cause | fix |
| --- | --- | --- | --- |
| invariant violation in `JournalWriter::ApplyChange` | 10 in 100 | Folding a ledger run moved its start to its end and left it there, empty. If the next run started at that block, the fold found the empty entry instead. | Erase an emptied entry at once. |
| `EAGAIN` from a write on a nearly full volume, without any fault | 2 in 100 | With every window record in use, the allocator gave up a quarter of its window and then took the same blocks again, for a whole lease. | Top up the window's own groups first, and evict a group only for one with more free blocks. Every step gains blocks, so the steps cannot cycle. |
| a restarted host is refused with `EBUSY` | 2 in 2,000, and crash-point enumeration | The slot claim of the crashed process executed after the new process had looked for predecessors. | A name that appears meanwhile gives `EAGAIN`; the next attempt tells a live mount from a dead one. |
| an open file is reclaimed on a healthy node | 1 in 12,000 | Two concurrent opens of an orphan each took the other's provisional handle as proof that the file was protected. | Only handles whose open has returned count. |
| `EIO` and lost writes after a device outage, without a takeover | 1 in 12,000 | Reading the journal back after a miscompare gave up after one lease period and ended the incarnation. | Retry for as long as the device is unreachable. |
| an empty directory keeps blocks | 20 in 10,000 | A listing merged only the lowest level of empty buckets that a crash had left. | Merge along the whole path. |
| accepted writes lost with `ENOSPC` | 1 in 25,000 | A write timed out on a full volume. After the drain, another write took the blocks that its repetition needed. By inspection, the allocator could also report `ENOSPC` before the drain. | The blocks stay promised to the repetition, and `ENOSPC` waits for the drain. |
| `statfs` counts released blocks as quarantined | 1 in 15,000 | A node died while releasing its own quarantine, and later recoveries did not update the slot's count. | A recovery also settles a quarantine that has shrunk. |
| **a preempted node writes into freed blocks** | 4 in 20,000 | Each node removed its key when it unmounted. A reservation ends with its last key, so a node that stayed paused until all others had left could write again, although its window had been freed. Only the SCSI back end guarded against this. | A node keeps its key when it leaves. Its next mount replaces it. |
| a mount fails with `EIO` | 2 in 20,000 | The node was taken over while it joined, which left a command's outcome unknown. | The join is repeated, at most twice, since damage also gives `EIO`. |
| invariant violation in `Transaction::WriteBody` | 1 in 30,000 | A rename named a removed directory whose block now held the source. A transaction indexed its records by sector, so one of two concurrent reads got the other allocation's record. | Index by sector and allocation id. |

Later, with non-root clients, locks, extended attributes, `fallocate` and path walks in the workload,
and with scripted races of two mounts under one name:

| symptom | rate | root cause | fix |
| --- | --- | --- | --- |
| `statfs` counts released blocks as quarantined, again | 1 in 12,000 | The commit of a dead process's release was delayed until after the next recovery had counted the window. | The recovery decides pending intents before it counts. |
| the second mount of a name gets `EUSERS`, and leaves its key in place of the first one's | the first scripted race | The first had taken the last slot, and the key is removed only after `EBUSY`. | Check the name before the free slots. |
| the second mount fails with "cannot read sector 0" | 2 in about 65 races of real mounts with reservations | Presumably the other's drain reset its connection. The read had no retry. | Repeat the read once. |

Not fixed: a refused mount that is killed between its registration and the removal of its key leaves
the other mount under a key that peers do not know. It needs one initiator for both. The disk server
reports success for a missing key, so peers would free the window of a node that is not fenced. On
SCSI the missing key leads to a quarantine.

Only the preempted node's write could have damaged synced data. It needs two nodes, a remount and a
pause that spans both the takeover and the unmount, and no scripted test had that combination.

## Rare defects

These came from seeds above 20,000,000, with medium errors and call timeouts among the faults. Before
the last six were fixed, about 1 seed in 160,000 failed.

| symptom | root cause | fix |
| --- | --- | --- |
| a pinned orphan is never freed, and a full volume gives `EAGAIN` | An attempt can end long after its commit. It then counted an orphan that the reclaimer had already removed. | Count the orphan before the commit. |
| a node never allocates again after a medium error | Excluded allocation records were retried only before `ENOSPC`, which any pending free postponed. | Retry them as soon as a request lacks blocks. |
| a refused `flock` exceeds its timeout | The removal of the old lock had a timeout of its own. | One timeout covers both steps. |
| `EIO` from the `rename` of a file without descriptors | An open that had timed out counted as a failed handle until its read completed. | Ignore such opens. |
| **`fsync` succeeds although writes were lost** | It overlapped the end of its incarnation, and only the dropped buffer recorded the loss. | That `fsync` fails. |
| an incarnation owns two slots | A join claimed a second slot after a refusal, although an earlier copy of its first claim had landed. | A claim that cannot be read back ends the attempt. |
| an orphan leaks | Only the node that had found an ownerless queue damaged read it again. | Other nodes read it again too. |
| `statfs` omits a released quarantine | Its host failed between the release and the update of the slot. | Recount quarantined slots periodically. |
| `EAGAIN` without a fault | A healthy lock holder needed over 1.2 s to commit. | The holder acknowledges flush requests while its commands complete. |
| `EAGAIN` from `link` without a fault (seed 34546268) | The holder's write waited for space, and so did the release of its lock. | A wait for the frees of responsive nodes counts as progress. |
| `ENOSPC` with 90 or 111 blocks free (seeds 32686185, 32641573) | A peer's release of pool blocks had committed without its knowledge. Its slot still counted them, and the region was still marked as full. | A shrinking pool counts as a pending free. |
| `ENOSPC` on a volume without files (seed 34441354) | Orphans that had met a medium error were retried only every half lease period. | Under space pressure, probe one after each heartbeat. Counting them as pending instead would turn `ENOSPC` into `EAGAIN` under permanent damage. |
| a node cannot rejoin, because no slot is free (seed 34599236) | A peer had moved off an unreadable slot, and would have ended that quarantine only at its unmount. | A mounted node drains the device and releases its own quarantine. One attempt was not enough during a medium error (seed 43106138), so it repeats that every half lease period. |
| `EIO` from a read of an intact file (seed 42427771) | A slow read reached a bad sector in blocks that a truncation had freed. | Reread the inode after a medium error, as after a checksum mismatch. |

Not fixed: on a device that cannot drain, repeated rejoins can leave every slot in quarantine, and no
node can then join until an operator releases one (seed 42446057, with 40 slots).

## Review of the checker's tolerances

| tolerance | result |
| --- | --- |
| A refusal of any kind explains an unknown outcome in the same process. | Kept: a refused repetition says nothing about the copy that timed out. |
| `ENOSPC` is judged by the fewest free blocks during the call. | Kept: a result has to hold only at one instant of its call. |
| A full volume explains `EAGAIN` after a lease period. | Narrowed to calls during which blocks were freed. It would have accepted a free that stays pending for ever. |
| A write that fails with `EIO` may report its loss after a rejoin. | Narrowed to `O_SYNC` writes. |
| The final check repeats a removal once after `EIO`. | Kept: the history check must explain both results. |
| A slow commit of a peer explains `EAGAIN`. | Removed. |
| After a damaged slot, a quarantine may last until the unmount. | Removed. It hid the quarantine that kept a node out. |

Two false alarms came from incarnations whose end was not recorded: one that had left a damaged slot
and was not taken over yet (seed 34576760), and one that ended during an unmount, which reported the
loss (seed 40133089). Both are recorded now. A third remains: a node that ends its incarnation because
its slot is damaged, and then unmounts without an error (seed 42157607).

## Limits that were accepted

- On a device that cannot drain, the blocks of a timed-out write never come back. If the volume is
  also full, the write cannot be repeated and is lost with `EIO`. Waiting for space would block
  `fsync` without bound, and ending the incarnation would lose other files' writes too. The contract
  in `filesystem.h` now says so.
- Empty buckets that a failed node leaves behind stay until the next listing or `rmdir`, so the final
  check lists the root once more.

## Mistakes in the checker

Each was a false alarm. The rule was changed only where the contract allows the behaviour.

| alarm | why it was wrong | change |
| --- | --- | --- |
| the search for a file's order exceeded its budget | Every write that failed with `EIO` stayed possible for ever, which gave a factorial number of orders. | Such an operation expires when its journal closes. That is stricter as well as faster. |
| `EIO` from `rename` or `link` | A node refuses to publish a file whose writes it has lost. | Allowed if that process lost writes. |
| `EIO` instead of `ESTALE` on a file reclaimed under a paused node, also from `link` | The node had unsynced writes to it. | Treated as `ESTALE`: the file must have no links, and a fault must explain it. |
| `EIO` before any takeover | A node can end its own incarnation; the takeover follows later. | An incarnation fails at its last heartbeat. |
| a lost write had been read by "a peer" | The reader was the writer itself, and its delayed reply arrived after it had rejoined. | An operation belongs to the incarnations at both of its ends. |
| a listing lacked a name | A rename had returned `EIO`, and its commit executed afterwards. Only running operations were given commit ticks. | A commit belongs to the operations during which its command was sent. |
| `EIO` in the final read | A node that had not noticed its takeover opened a file on which it held a lock, and then lost the lock. | The final check opens the file once more. The history check must still explain the error. |

## Gaps in the workload

The branch counters showed that 12,000 seeds never filled the orphan ledger, filled an orphan queue 24
times and raced a read with block reuse twice. Bursts of up to 90 concurrent changes and delayed reads
were added. The bursts exposed the unmerged buckets at once.

## The run of 100,000 seeds

`diskbound simulate --seed 0 --count 100000 --jobs 11` on commit 88c5ffd, on a 32-core virtual machine
that was busy with other work: 99,999 passed, in 762 s and with 49 ms of CPU time per seed. Seed 47363
was the last false alarm in the table above, and passes with its fix.

```
       1567 allocator.group_evicted
      38179 allocator.no_space
       4248 allocator.region_hint_corrected
      73225 allocator.region_marked_full
     171855 allocator.stray_writes_drained
     509194 allocator.waited_for_space
      47259 allocator.window_records_exhausted
     145330 allocator.window_shrunk
     567356 channel.own_image_recognized
    4336871 channel.swap_resent
     248523 channel.swap_superseded
     631600 channel.write_unknown
     611099 check.fsck
     232433 check.takeover_of_ended_process
      14663 check.takeover_of_paused_process
      18355 check.takeover_of_running_process
      18677 check.write_into_quarantine
      45835 device.reservation_conflict
     423078 device.write_executed_after_unknown_or_crash
     194606 directory.writer_paused
      17154 fault.clock_step
      36536 fault.cluster_crash
      57061 fault.crash
    2399061 fault.delayed_command
      16089 fault.device_crash
      17207 fault.disconnection
      46305 fault.heartbeat_delay
      56486 fault.in_recoverer
    5087040 fault.late_execution
    4951577 fault.lost_reply
    5055426 fault.lost_request
      66690 fault.pause
      45764 fault.read_delay
      17076 fault.remount
      15858 fault.stall
     183295 fault.torn_write
      56548 fault.write_delay
      56285 fault.write_delay_then_crash
        413 file.commit_failed
    3440054 file.flush_requested
       1016 file.lock_found_void
        109 file.read_raced_with_reuse
     153731 file.void_lock_met
       8877 file.writes_lost_to_takeover
         56 join.name_taken_meanwhile
     252548 join.predecessor_recovered
      67604 journal.aborted_by_peer
       5448 journal.found_closed
     390884 listing.passes_differ
      68592 listing.writers_paused
     104743 membership.heartbeat_repeated
     122073 membership.open_list_overflow
      13187 membership.slot_lost
      71847 membership.takeover
       4538 membership.takeover_lost
    3658123 orphans.ledger_full
    8398650 orphans.queue_full
     205233 reader.intent_gone_on_reread
    5167250 reader.intent_reread
      58741 reclaimer.foreign_queue_collected
      12095 reclaimer.orphan_freed_in_part
   13471319 reclaimer.orphan_still_open
      31695 recovery.orphans_adopted
      13071 recovery.orphans_already_adopted
      62616 recovery.quarantined
     700592 recovery.released
      21365 recovery.settlement_raced
      71847 recovery.started
      30292 recovery.started_for_stalled_peer
       7022 recovery.window_already_released
      42984 rename.directory_moved
     493005 rename.source_flushed
      98709 result.EAGAIN
      19789 result.EIO
      87927 result.ENOSPC
     431795 result.ESTALE
     485980 result.interrupted
       8813 result.interrupted_and_committed
      17894 result.mount_failed
    3172687 result.other_error
   32073004 result.success
         61 result.unmount_failed
      20113 run.nearly_full
      49994 run.with_reservations
      39983 run.with_three_commands
      10023 run.with_three_commands_without_drain
       9905 run.without_faults
      31651 session.rejoin
    2511293 transaction.error_from_stale_read
    7649556 transaction.intent_rolled_back
     100543 transaction.peer_aborted
     566520 tree.extent_split
      42624 tree.garbage_inode
      28277 tree.subtree_removed
    1267054 trie.merge
    1791359 trie.split
     380227 trie.stale_path
     121684 volume.deadline_expired
   16939017 volume.read_retried
     993322 window.consumed_without_ledger
```

## The last run

On commit 52b28e4, all of the seeds 50,000,000 to 50,099,999 pass, at the first attempt (digest bb2bd0f15be74f0c).

## Seeds on format version 2

Seeds 62,000,000 to 62,029,999 on 2710195 give four failures. All are errors that the caller sees, and none is fixed.

| seeds | failure |
| --- | --- |
| 62004628, 62026568 | A page read fails because it races with a peer's truncation and extension ([kernel-model.md](kernel-model.md)). |
| 62013368, 62016062 | Publishing an unnamed file gives ESTALE where the checker expects EIO. In the first, the node had been taken over. |

With the commit wait's final factor, seeds 63,000,000 to 63,009,999 give one more of each kind (63008760, 63005457), and a stale append
position (63006148), which is a silent wrong result.

Earlier builds found these, which are fixed:

- A node reopened an orphan through a handle from before its takeover, while a paused peer had already decided to free it.
- A merge took an entry with a committed removal intent for a live one, and kept one block of an empty directory.
- A link of an unnamed file gave ESTALE before the node had noticed its takeover.

Seed 61014200 on 6f8f117 was first taken for a kernel run with a paused node, which was wrong. A heartbeat lost its reply, its repetition
miscompared, and the slot's sector then refused reads. `WriteChannel::ReadBack` ended the incarnation, although the backup could have carried it.
Such a heartbeat now only counts as failed.

Seeds 70,000,000 to 70,014,999 on 4876f56 gave three failures. Two are in kernel-model.md, with the page reads and the append position above. In
70012231, the commit that took a write lock lost its reply, and its repetition met the fence. The write failed with EIO, and the node took its own void lock
for lost writes. It now records that lock as clean, and repeats the write.

## 80,000 seeds on 3e55cde

Seeds 82,000,000 to 82,079,999 gave six failures. None lost or changed acknowledged data. The 30,000 seeds before them, on
4fd3eeb, had given none, so a campaign of that size does not show that these kinds are gone.

| seed | cause | change |
| --- | --- | --- |
| 82043008 | A full thin pool refused enough rollbacks to end the incarnation, which a rejoin cannot help. | Such rollbacks no longer count. While they fill the journal's list, new transactions get `ENOSPC`. |
| 82045631 | A failed refill chose between `ENOSPC` and `EIO` by its largest request, and gave that error to all waiters. | Each waiter compares its own demand. |
| 82004869, 82073604 | A lock query recalls a delegation, and the holder was stalled or paused for a lease period. The checker assumed that a query never waits for a peer. | The checker accepts that timeout after a full lease period, during a fault of a node that has locked the file. |
| 82061295 | An unused slot and one of its key lists were both unreadable, so a recall could not identify the holder. Skipping the slot is unsafe, because a node can join without a backup. | The checker accepts `EIO` if both reads were refused during the call, in the row of its file or directory. |
| 82014236 | It needs 35 to 41 s of CPU time, and the campaign ran at idle priority against a limit of 120 s of wall-clock time. | None: it passes when replayed. |

Both changes of the checker were read by someone who did not write them.

## An append during a shrink

Seed 83022112 on c7e9085 lost data. After a peer's truncation, an append arrived while a page read was lowering the kernel's size. The
append invalidated pages only from the old size on, so the last page stayed cached without the appended bytes, and its writeback
overwrote them. Such an append now invalidates the whole file. That cost was not measured.

## The timeout of a seed

On an overloaded machine, five seeds reached the limit of 120 s of wall-clock time, and each passed when replayed. One was seed 185
under ThreadSanitizer, which needs 57 s of CPU time there. A simulation runs in virtual time, so a hang consumes CPU time, and the
limit now counts that. Seven times as much wall-clock time still ends a seed that blocks.
