# Independent review of changed tests, and of the deferred inode body

A changed fault test or checker must be as strict as before. A reviewer who wrote none of the changes read the
diff of existing tests, mutant tables and checkers from 6eb1039 to 1acbd64. Verdicts are by reading unless a run is named.

## Weakened, and tightened again

| change | what could pass | now |
| --- | --- | --- |
| `test_page_writeback_outlasts_every_timeout` was split, and repeated `msync` | Its mutant `timed_out_writeback` survived: the node buffered the page, so only the `fsync` timed out. | It maps an `O_SYNC` descriptor and does not repeat `msync`. The mutant fails in both fencing modes. The repeating version stays as a test of its own. A first attempt with 64 MiB of stores failed, since the node buffers those too. |
| `checker.py` accepted every EIO of an append | an append that times out with no fault at that time | It needs a concurrent fault of some node. |
| `find_unreported_losses`: any stored append cleared the mark | a `link` after a loss, if the writer's own earlier append was stored | Only another session's append counts. |
| The first attempt of a deferred change did not count towards its duration | an unbounded wait | Both attempts together get two timeouts. |
| Any refusal of a key sector explained a failed open or create | ENOSPC from `open` on a full thin pool, the defect that a7a16de fixed | Only a medium error does. |
| `ObserveWrite` skipped a CAW without a valid record | nothing; `WriteChecker` rejects it first | removed |

1,000 seeds each from 7700000 and 7800000 pass with these checkers.

## Open

[The second review](#second-review) has the later state of these.

- Two of four `history.faults*` runs broke an unchanged rule: EIO after 8.1 s on a node without a fault. A committed call
  waits to push the size to an opener that heartbeats but cannot answer, until `io_timeout`. 3ba3c59 ended that wait for
  `open(O_TRUNC)`, and a hole punch no longer waits. Growth by truncation, `fallocate` or an `O_SYNC` write still does.
  Succeeding after one wait was rejected: the peer's kernel would keep a short size, which
  `CommittedExtensionOutwaitsASlowHolder` forbids.
- 1ab4f13 made `KernelWorkload` accept unfixed defects, which is not approved: EIO from a first page read during a shrink, a
  short size on a retired inode, and a wrong append position beside a writer or after a slow push. None loses confirmed data.
  `SimulatedKernel::Sync` also hides a failed writeback from descriptors without `O_RDWR`, which Linux does not.
  Treating stores through a descriptor from before a takeover as uncertain is legitimate.
- 3bce417 removed the mutants `pinned_shrink`, `pinned_truncation` and `append_after_shrink`, although their rules exist.
- The coherence case `sync_durability` runs only by name, so no automatic test covers it.

## Legitimate

| change | reason |
| --- | --- |
| EAGAIN and EBUSY became ETIMEDOUT; an append times out with EIO; tests pass the former `io_timeout` | The interface changed. The tests still assert that the call had no effect, and EAGAIN is accepted only for locks. |
| A peer's fault explains the timeout of `open` | `open` waits for the writer. The minimum duration still applies. |
| `loss_rules.cc`, and the tests of a loss that is reported once | The mark is persistent. Wider only as documented: a later descriptor's `fsync` succeeds, and an append clears the mark. |
| Seven `HistoryCheckerTest` cases expect another message or need a cause | Every history that was rejected is still rejected, by an earlier rule. |
| `WriteChecker`: the deferred body | Only one sector, only while that process's inode has the intent or its mark. A write into a freed or reused block is a violation. |
| `WriteChecker` and three tool tests: the tool table; a tombstone in an unwritten group | Each names its exact sectors, and the table must end empty. |
| `history.fencing` accepts a late body without reservations | One sector of a file that is still empty; hashes and the `fsck` report must not change. It does not test reuse; `DeferredIntentTest.BlockIsNotFreed*` does. |
| 100 ms before the fault in `CallTest.CommitInFlight*Stat` and `EvictionTest.FlushAgrees*` | It selects the commit under test, and the asserted EIO shows that it did. `CommitQueuedBehindAStalledOneIsNotSent` covers the other order. |
| Refusals cover the inode's block, or the slot's backup too; pool records are damaged before the mount | The old faults no longer reached the code. `PoolRecordInUseLosesNoWrites` covers damage while mounted. |
| Five mutants and the tests of the 1.2 s rule; a rename behind an inode lock may stall for a lease period | The rule was removed on purpose. The stall is a weaker promise, which the requirements accept. |
| A lost lock explains EIO in `checker.py` | Only for a concurrent change on that node; it lets lock holders run the other workloads again. |
| `kPublish` has six timeouts and more causes of EIO | A new operation of several calls. Wide: the refusal of any file's inode explains its EIO. |
| Frozen volumes, helper process tests, `BatchPolicyTest`, admission thresholds | The same assertions on a new mechanism, or speed rules that are not fault tests. |

## Earlier weakenings

bba1f6c, 9946319, da82f51, 2573fec, 578a81b, 256f26b, 7476787 and b4f53e9 are restored or replaced by stricter checks.
The limit of 9946319 is 52 ms, not 50, for a slow clock. A refusal still lets any file of that process lose unsynced
writes (16b397d), but only until two lease periods after the last one.

## Can a late body hit a reused block?

No such path was found.

| path | protection |
| --- | --- |
| reclamation | `OrphanRelease` alone frees a stored inode. All three callers pass `LateBodyGuard`, and the CAW compares the image that it judged. |
| the owner | An intent cannot be cancelled while its write runs. After an unknown outcome, a drain precedes the removal of the mark. |
| recovery | The create's commit lists the intent, so the slot stays in quarantine even with an empty pool. |
| end of a quarantine, unmount | A drain, a preemption, an answer to every write, or the operator's assertion. |
| repair | It refuses to free an inode beside an unfenced node with listed intents. |
| upgrade | Version 1 has no bodies. |

One gap needs three faults: a repair frees a slot whose sector and backup are both damaged and whose pool is empty.

The review found another defect. The replacement of a damaged, open journal treated deferred intents as ordinary ones.
A repair renamed an unsynced file over a published one, committed a rename that a peer had aborted, and emptied a synced
file below the ordinary abort horizon. `DeferredIntentToolTest.LostJournal*` reproduce the three. Aborting every pending
intent instead would lose the publications since the last backup, so `InferDeferredOutcome` decides from the records.

## Second review

A model that wrote none of the changes read every removed or changed line under `tests/`, `testing/` and `spec/` from 2710195
to 3e55cde. No mutant or Spin check was dropped; one mutant was renamed.

### Less strict, and tightened

| change | what could pass | now |
| --- | --- | --- |
| 47e4a2a gave `PathCacheTest` read leases, since only those nodes give the kernel entries | Its eight takeover tests no longer covered a node without a lease, which still answers a continued walk from memory. | Five `PathCacheWithoutLeaseTest` cases evict such a node, walk from its memory and check the last request. They pass in both fencing modes. |
| 66926cc left the first attempt of a repeated append uncertain | An append that takes effect twice. The earlier checker accepted that too. | No later read may find that attempt. Seeds 91,000,000 to 91,003,999 pass, but only one repeated an append. |

### Less strict, and left

| change | verdict |
| --- | --- |
| `tests/tsan.supp` | The report is false: those threads have their own descriptor tables. But a suppression cannot select descriptor races, so it also hides memory races in any stack through `helper_calls.cc`, including `mapped_buffer.cc`. By reading, those calls share only the constant `HelperMount`. The queues of `helper_process.cc` stay checked. |
| 588004e: `LostWritesTest` allows two lease periods for the takeover instead of one | The old test was wrong. A trace, which this review did not repeat, shows that a held heartbeat lands after about one command timeout, so the count rightly restarts. `SimulatedLun::AbortRequests` applies such a command with probability 1/2. That commit would have accepted a late takeover without such a heartbeat. The test now requires a closed journal one lease period after the stall, or after such a heartbeat. |

### Legitimate

| change | reason |
| --- | --- |
| db09f7c: row 31 accepts a `RequestList` | A format change, limited to that row and type. `BackupTest` lost its exemption for the key table. |
| 40d5d5a: `BatchPolicyTest` | A speed rule was deleted with its test, and commit-wait.md has the measurement. The limit for stalled transactions is tighter. |
| 66926cc: `KernelWorkload` | Stricter: no failed first page read, a lost write needs a failed `fsync` or `close`, and more append positions are checked. |
| a4fb3f9: `KeyCandidatesTest` | It corrects the expectations of 2fd6108's new test of a speed policy. The three ranges stay disjoint. |
| `KeyTableTest.LostRequestIsNotTakenForServed` truncates to 0 | Any other shrink makes a second recall, which would hide the lost request. |
| `WalkEntry` ends one walk in four at its lookup | Stricter: the checker now sees answers that no later request confirms. |
| `KillDuringDropTest` | The former case and three more; a zombie must also have no threads left. |
| `cluster up` waits for the self-test | It replaces the wait that 4876f56 had put into one test. |
| 59a7a61, 76bced9, 336d80c | Stricter: a longer queue, a size that only a push can give, and more assertions. |
| feab93f, 0255607: an unrecorded `open` follows a failed `rename` | It clears the documented refusal of that thread's next `open`. The rename stays recorded, and the checker is unchanged. |
| 288320d: `KillDuringDropTest` stops the helper first; `LostLockTest` waits by `flock` | Setup only. The `page_of_*_watchdog*` cases cover the watchdog's replacement. |
| 320885b: `cluster kill` waits for the helper | Tests no longer see `ECONNABORTED` just after a kill. Programs can, so the manual now lists it. |
| 5834320: `DeferredIntentTest` expects two leaf CAWs; the damage cases flip both copies of a root record | The counts stay exact, and new tests damage one copy. The sweep no longer lets files depend on the root's block. |
| 5834320: `KeyedReadTest.LeaseOfTheNextIncarnation*` holds commands only from the rejoin | The handler under test is still delayed, and the assertion is unchanged. |
| b8f5da1: an upgrade fails with EUCLEAN instead of EIO | The error changed on purpose, and the test still checks the sector in its text. |
| Skips without root, or without `MAP_SHARED` | The calls under test are impossible there, and the tests report a skip. |
| Retargeted mutants | Each removes the same rule in the moved or renamed code. They were not rerun for this review. |
| 85f0884, d82b568 and the other changes of benchmarks | No verification changed. Their gains are the rig's; benchmark-harness.md lists them. |

Of the first review's open items, the three mutants are back, `SimulatedKernel::Sync` reports every failed writeback, and a
size push no longer counts towards `io_timeout`. `KernelWorkload` still does not check the position of concurrent appends,
which the manual lists as a limit, and `sync_durability` still runs only by name.

## Third review

A model that wrote none of the changes read every changed or removed line of existing tests, checkers and mutants from 504d62a5 to 7814bef9.

### Less strict, and tightened

| change | what could pass | now |
| --- | --- | --- |
| `WriteChecker` accepted either body sector while an inode awaits any body | A write over the first body while it holds the inode's value | That write is a violation. |
| 36e5ac1b gave `TwoHundredFiftySixNodesShareTheLun` the true bandwidth | Windows that are fair only with an exact estimate | It first measures without an estimate. It keeps the node count, which every node has from its first heartbeat. |
| `OnlySmallOrphansWaitAndTheirDelayIsBounded` used directories instead of files | Small files, or the garbage inode of their merge, that are never freed (promise S3) | `BlocksOfSmallFilesReturnWithinABoundedDelay` has the files, and also counts the free blocks. |
| c1f5f774 made `IntentIsPrunedIfItsInodeIsFreedDuringTheRemoval` erase the inode | An intent that stays listed while a freed inode remains in its block, which is now the usual case | `FreedInodeIntentTest` has both cases. |
| `RenameSyncsTheWritesOfAPeerThatHasNotLookedTheFileUp` avoided the second body | A rename that misses a peer's writes after an ordinary publish | The former steps are `RenameSyncsTheWritesOfAPeerThatHasAbortedTheSecondIntent`. |

All five pass with an unchanged product.

### Legitimate

| change | reason |
| --- | --- |
| Five history tests hold or stall only writes beyond the key table; `FileKeysTest` likewise | Key lists were CAWs, which those faults never selected. `KeyTableTest` holds their writes. |
| `history.fencing` and `WriteChecker` accept late writes to a node's key sectors and second bodies | Only without reservations, and only those sectors. New rules forbid a key list after its slot was freed, and one that replaces a later list. |
| A lookup within a path walk may show a state from the walk's start | The lookups of one system call must still match states in their order. Other lookups are checked as before. |
| `EvictionTest` reopens an orphan after a rejoin | The rejoin now pins it, which the test asserts. `RejoinDefeatsTheReleaseOfAnOpenOrphan` covers the paused peer. |
| `IsReclaimed` replaces the test for a tombstone | Files are freed without one, and `OrphanChecker` judges every commit. |
| `SimulatedKernel`: `lseek` takes the inode lock, and resumed writeback counts as queued | Linux does both. |
| A lost journal after the replacement of a file with two links is tested only in format 2 | Format 3 uses no deferred intent there, which a test and a mutant check. |
| A seed may take 600 s under ThreadSanitizer | It detects hangs, and other builds keep 120 s. |
| Guests mount with `call_counters=off` | The counters hang an emulated guest. The hosts' tests use the default. |
| The mutant `unpin_after_queue_entry` removes two guards | Each alone prevents the failure, and the test is unchanged. |
| Split, renamed and parameterized tests of shrinks, descents and key lists | Each keeps its former case. |

### `ObservedCellsModel` (f12cb621)

It is sound: every history that it accepts, the plain model accepts. Its first rule only rejects orders. Its second replaces a value that no successful
read has returned, and no read's result can equal the replacement. Lengths and holes are unchanged. If values were not unique, it could only reject a valid history.
An append is repeated only after `ETIMEDOUT`, which has no effect.

### Extending a followed file is no longer durable on return

No promise is broken. A write was always promised to be durable only after `fsync`, `close`, `rename`, `link`, a peer's read or 2 s. A peer cannot
read bytes that a crash then loses: a read or size query that reaches the committed size waits for the commit, a read below an append lock
returns only committed bytes, and a suspended size comes from the committed inode. `FollowedLogWorkload` checks that under crashes. Only
`FIONREAD` missed synced appends, which was [bug 1901](bug-1901-follower-sizes.md).

## Permissions, followers, trim and diagnosis

An independent model tester reviewed the changes of existing tests up to c64ab16b.

| change | verdict |
| --- | --- |
| `StalledFollowerDelaysNoAppend` lets `fsync` wait for a lease period | Weaker, and accepted: [bug 1901](bug-1901-follower-sizes.md) needs that recall. Appends keep their limit. |
| The mutant `shrink_recalls_followers` removes two guards | Weaker, and since split. Neither guard is redundant: one covers the background push of a shrink, and the other a truncation that extends. Each has a test and a mutant. |
| The comparison with ext4 accepts any error where ext4 gives `EPERM` | Too loose, and since limited to `EACCES`. In 10,000 random calls, all 238 differences were that error. |
| `restore` keeps ACLs, `RENAME_WHITEOUT` succeeds, and `scrub` writes its result | Accepted: these are new features, with tests of their own. |

## Before release 0.4.0

| change | verdict |
| --- | --- |
| The simulator accepts a timeout of `F_GETLK` beside a delegation without read leases | Accepted. The old check assumed that only a read lease allows a delegation, but the head of a lock queue has taken one since 97a948ee. The new one requires a fault of the holder within 4 s of its request. |
| `LongStreamYieldsAfterItsTurn` allows 4.3 s instead of 2.8 | Stricter: it starts 0.8 s later, writes for 0.8 s longer, and now bounds the turn. |
| `SlowAppenderKeepsTheLock…` limits only writes whose open took the lock | Accepted. The others queue by design, and the test now requires exactly one acquisition per append. |
| Fixed seeds run in tests of 10, and two timeouts are longer | As strict: the seeds are the same, and those timeouts only detect hangs. |
| The histories keep their LUN on a tmpfs | Accepted. It removes latency that the tests did not control, and changes no fault or assertion. |
| `permission_check_adds_no_read` compares the mode of 100 opens | Stricter: the sum had tolerated another read in 49 of 50. |
| Two tests of late commands fix whether the LUN has admitted the command | As strict. An abort may execute an admitted command, but only before the fence. |

## The fixes after release 0.4.0

A model that wrote none of the changes read every change since 73d72e92 to existing tests, checkers, mutants, CI stages and the manual, and to the cases
of the open bugs of 0.4.0. It built nothing. Verdicts are by reading unless a run is named.

| change | verdict |
| --- | --- |
| `2712` has 16 nodes instead of 64, and had a quarter of the limit | Weaker, and tightened to a sixteenth. The reads grow with the square of the nodes (0.4.0: 71 MB/s on 16 in one run, 1,090 reported on 64). |
| `2657` is merged into `2703`, which allowed five lease periods for three | Weaker, and tightened. |
| `2512` calls `lseek` after a truncation that took 0.5 s | **Weaker**, since bug 3143 is open. It now requires one of its 20 rounds to need no `lseek`. |
| `RejoinChecker` accepts rejoins of two running processes with one initiator (bug 3200) | Justified, but **wider than its cause**: it holds for any number of rejoins, and without reservations. Only tests that share an initiator are affected, and no random seed. |
| `SpaceWaitTakeoverTest` passes over a read if the write returns before the unlink (bug 3200) | The old test was wrong: the volume is full then, and it requires `ENOSPC`. It does not count the reads that reach the takeover. |
| `RemovalProgressTest` replaces the cases 2662, 2663, 2701, 2702 and 2711 | Each shape remains, and every inode must be freed. **Narrower:** a queue of 156 entries, and no real mount. [Three originals were repeated](bug-2711-removed-trees-fill-the-queue.md); 2711 exceeded its timeout once. |
| `712` zeroed a request list that 0.4.0 leaves valid; `226` accepted `ESPIPE` from any plain call; `2943` allowed 60 s for 15; the merged `2615` lost no append | Weaker, and tightened after the review. The original cases 2555, 2615, 2659, 2803, 2856, 2861 and 2943 passed on 3067a539. |
| Seven expected failures at the limits are intermittent, with wider patterns | The required results are the same. A fix no longer shows as `XPASS`. |
| Tests with the label `single_thread` do not run under ThreadSanitizer | As strict. They run in both other builds. In a run, the guard ended `LabelsTest` with SIGSYS when a child started a thread. |
| The rule for bug 2422 | Justified by the fix of 2321. It covers the directory's whole block, and the whole seed, because refusals are recorded by block. |
| The rules for `EBUSY`, `ENOSPC`, `F_GETLK` and usage counters | Stricter: each accepts a subset of what it did. |
| The usage check | Stricter. It skipped every seed with a link, a moved directory or a removed tree. It now waits for recounts, and skips only a seed that shows bug 3121. |
| The orphan check passes over a directory that leaves its queue with a link | Justified: a spill (2711) does not free it. |
| The snapshot reader turns the reserved time into `EIO` | As strict: a fault must explain it, as before. Users get a time in 1970 instead of the error (2618). |
| `CounterThroughOpenDescriptors` requires 65 instead of 120; `ReadWritePublishesShareOneCommand` allows a write per heartbeat | Justified costs of 2431 and 3140. No test measures the counter with read leases. |
| The delegation tests moved to the fixture with read leases | As strict. The crash test no longer waits for idleness, and adds another range. |
| The variants with `no_default_permissions` are deleted | Justified by 2413. On 0.4.0, `701` already failed the rename to an unused name too, in both variants (one run each), so neither shows its original fix. |
| Followers' tests, and half of the simulated kernels, set `size_suspension=on`; two shrink tests miss a push; `1016` expects the true size | Justified by 1901, 2561 and 2551. The default has variants of its own. |
| `116`, `226`, `948` and `1203` expect refusals; `1501` calls `setsid`; restricted nodes set `allow_unsupported_host` | Justified by the fixes of 116, 226 and 2440. Each refusal has a test. |
| `309` polls with `access`; `2561` polls instead of sleeping; `2659` advances a clock first; `2922` repeats its statement; merged duplicates; mutants that follow the code | As strict. |
| The manual | Weaker only by a stated fix: followers (1901), repeated locks (2431), `MAP_SHARED` without root (116), io_uring (226), `ENFILE` (227), a move's count (2706), and the waits and refusals of `remove-tree` (2658, 2711, 2854). The bound of quotas now also excepts hard links, which is an open bug. |

## The fixes of starvation, growth and lost writes

A model that wrote none of the changes read every change from 0868e8e6 to d32d6f7c to existing tests, checkers, mutants, limits and promises. It built and ran nothing.

### Weaker

| change | what could pass | what restores it |
| --- | --- | --- |
| `NodesMoveDirectoriesBetweenProjectsInTurn` replaces `2705`, with 15 s of load instead of 45 | A node that is starved for as long as the load lasts, because the limit is still 20 s. The old code fails it only because it is far slower. | 45 s of load. |
| `PinningNodeReadsOnlyQueuesWithNewOrphans` replaces `2712` | Any other reads of an idle node with 5,500 open files. The test is exact for one orphan queue, but has 3 nodes and 340 files, and no limit on the total. The total was 4.3 MB/s, of the 6.25 allowed. | The deleted case, without `wrong_result`. |
| `2705` and `2710` run only in virtual time | A timeout in the kernel, the ioctl or the command. `2710` keeps its nodes, latency and limit. Each case passed once on real mounts, with an earlier version of the fix. | Both cases, without `wrong_result`. |
| The mutant `receipt_follows_kernel_size` removes only the fallback of `FollowSize` | A suite that misses a receipt before the kernel's size in `TryRaiseSize`, which is now the usual path. `FollowedFileTest` asserts that size, but no mutant shows that it would fail. | A mutant that skips `UpdateKernelSize` there. |
| `DeferredErrorsAreCountedInStatusAndMetrics` publishes no file | A data write or commit that fails, or is not repeated, after it has received a deferred error. The publish had to go, since bug 1509's fix refuses it. Only idle nodes now receive the error. | A test of the device: a write that receives it succeeds, and is stored. |
| The bound of quotas excepts files without a name, instead of deleted files | The excess of `O_TMPFILE` files on several nodes. Bug 2432 was already a known issue, and now has an expected failure. | A fix of that bug. The new text is none. |
| `posix.md` excepts a read beside a store to a mapping, `EAGAIN` without a conflict, some orphans, some permissions and some waits | Nothing new in the product. Each links to the known issues, which gained one row: a rename between two links of a file. | Fixes of those bugs. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `710`, `FullThinPoolTest` and three cases of `RefusedSectorTest` expect the writes after a `close` with `ENOSPC`, instead of their loss | Justified by the fix of 710, and promise 1 is stronger. `710` keeps the former assertions after an unmount. The variants with a medium error keep the loss, and the first now also checks a peer's size. |
| `OpenBugChangesContinueAfterADeferredError` became `ScsiDeferredErrorTest` | Stricter. It required the bug. The manual's new `EROFS` is the cost of the fix. |
| The expected failures of 710, 969, 2440, 2509, 2704, 2707, 2713, 2714, 2981, 3081, 3082, 3143, 3144, 3164 and 3166 must pass | Stricter. `2707` allows 512 MB instead of 600. The remainders of 969, 2713, 3143 and 3164 have no expected failure. |
| `2509` and `3081` lost their controls, and `3081` its `rm -r` | As strict. `3081` forbids each right alone, checks the exit code, and has a sandbox that must allow the removal. |
| `2944` has its damaged file in a subdirectory, and waits for 3 inodes instead of 2 | As strict: the third is that directory. |
| `2755` polls for up to 30 s until the caller sleeps | As strict. That is setup, and SIGKILL keeps its 10 s. |
| `CounterThroughOpenDescriptors` requires 120 instead of 65 | Stricter. It also prints every command, which is left over from debugging. |
| The slot has 449 bytes instead of 437 | A format change. The size stays exact. |
| The mock target counts only whole granules; `AdmissionLoadTest` has a `DelayingPath`; `GetDelay` takes a jitter | As strict: each default gives the former behaviour. |
| A seed fails if a transaction loses more than 16 attempts | Stricter. No mutant shows that this rule fires. |
| The simulator's publish may look its names up, and simulated kernels prepare shrinks | As strict: half of the lookups are omitted, and node 1 keeps the former truncation. The fixed seeds run other histories, so the six in `PreviouslyFailedSeedTest` need not reach their bugs. CI shows whether seeds still catch their 19 mutants. |
| The mutant `restart_after_wait_for_mark` is deleted | Justified: so is its code. Its test is unchanged, and `superseded_image_not_replaced` removes the new rule. |
| The mutant `delta_moves_once` names another test | As strict. That test forces evictions and compares exact usages, and the former one remains. |
| Six other mutants follow moved code | Each removes the same rule. |
| The load generator's readers and deleters keep to one node | As strict: the same files are verified, on another node than their writer. Its figures are not comparable with earlier ones. |
| The assumption of read leases names files that are being published, and the README names LUNs without reservations | As strict. `corner-cases.md` and promise 3 already said so. |

### Changes after that review

The [next review](#the-fixes-of-quotas-overlays-and-deadlines) covers these.

- Restored: the 45 s of `NodesMoveDirectoriesBetweenProjectsInTurn`, the case `2712`, and a mutant for `TryRaiseSize` (`receipt_follows_raised_size`).
- [Bug 3301](bug-3301-intent-before-tree-node.md) undid an optimization, with its mutant `commit_waits_for_tree_nodes`. Its test now also requires that no intent precedes the tree node.
  `AppendTakesFourRoundTrips` allows 5.5 round trips instead of 4.8 for large records, and 5 commands of the follower instead of 4. Both were limits on that optimization's speed.
- Two mutants survived the faster paths, so their tests gained cases and lost none. `ChangeAdvancesATimeThatWasObservedAfterItsPrefetch` also runs on a node that is not idle, which does not advance times eagerly.
  `UnacknowledgedSynchronousWriteThatIsRevokedBeforeItsTimeoutIsNoLoss` reveals the takeover earlier than the existing test, whose write probably times out first now.
- A seed's bound on lost attempts has the mutant `lost_attempts_are_bounded`, for which it fails at least 12 of the first 60 seeds.
- `EachWriteOfASyncIsRepeatedAfterADeferredError` covers the data write, the intent and the commit. If every new block's write gets the error, the pool runs out and `fsync` fails.
- The simulator checks bug 1509 (`lost_write_refuses_transactions` fails 64 of 500 seeds) and the stored marks of bug 2615. Only 1 of 500 seeds catches `snapshot_keeps_mark`, so that mutant names a scripted test.
- The history checker accepts three more documented errors ([bugs 3500 to 3502](bug-3500-checker-rejects-documented-errors.md)).

## The fixes of quotas, overlays and deadlines

A model that wrote none of the changes read every change from f502a18a to 21f6acac to existing tests, checkers, mutants and limits, and the test changes of 2d627c6c and 1053da25.
It built and ran nothing.

### Weaker

| change | what could pass | what restores it |
| --- | --- | --- |
| The checker's rule for bug 3502 | A false mark. `corner-cases.md` allows the mark only for a file that was created in the 2 s before the failure. The rule accepts a fault of the creator at any time until the rename. The other workloads' renames need no fault at all. | Restored for that rule: the fault must overlap the creator's `open` and `close`. |
| `CountThatRetainsNothingEndsAtTheReserve` replaces `CountReleasesItsSnapshotOnceUsersHaveNoSpace` (bug 3643) | The old test was wrong: it cancelled a count that retained nothing. But the mutant now removes the opposite rule. Only case 3643 shows the release, and not if the count's snapshot takes 3 s. Nothing shows that a released count starts again. | A test in virtual time that deletes 1 MiB during a count and keeps the former assertions, with a mutant. |
| `2201` has a heartbeat interval of 3 s instead of 30 s | The old code, if a heartbeat falls between the two writes. Accepted: `WritersOnTwoNodesLeaveTheReserve` and its mutant are deterministic, and the case's limit is unchanged. | |
| `AppendTakesFourRoundTrips` allows 5.5 round trips and 5 commands of the follower | The 5.5 is the recorded cost of bug 3301 (5.2). The commands are counted for records of 100 bytes, and no figure is recorded for them after that fix (3.6 before). | That figure, or the limit of 4. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The checker's rule for bug 3500 | Documented in `posix.md`, under errors. It needs a fault of the node and a failed write of that file there, both since the open. Values are checked as before. |
| The checker's rule for bug 3501 | Documented under lost locks. A client closes the descriptor before its next call, and keeps its name across restarts, so the interval ends there. It excuses no read. |
| `test_backup_survives_killed_nodes` receives the full backup later | As strict: both kills and all assertions remain. It no longer kills a node during the deletion of a receive's marker, which was an accident of timing. |
| `217` requires exit code 0 beside a publisher | The old case was wrong, since its file stayed in one leaf. `ScrubMoveTest` requires the report, with two mutants. No real mount shows exit code 8 for moves. |
| `3120` loses its variant with a mapping | `2204.stores_stop_at_quota.small_files` has the same limit and must pass. It has 7 files instead of 10, which still exceed that limit. |
| `2145` has a lease period of 20 s | As strict: it asserts no duration. |
| `3640` and `3641` | 3640 allows 80 s, and the bug had no bound. 3641 shows only `EXDEV`, so the open double count has no expected failure. |
| `PendingFreesTest` allows 3 s beside frequent deletions (bug 2511) | The limit follows the measured 2.3 s, not the target of 2 s, as the journal says. The manual promises only a lease period. |
| `AllocationOutwaitsThreeSlowRecalls` became two tests | The old test required a wait of 2.55 lease periods, against promise 5. One new test requires a timeout without effect. The other outwaits three lease periods after the commit, and has the mutant. |
| `RefusedFlockConversionHasOneTimeout` has a longer `io_timeout` | As strict: the error and the limit are the same, and a short `io_timeout` cannot end a second wait early. |
| `DirectoryThatIsNotCountedInTimeStaysOutside` delays eight directories instead of holding one | As strict, with `EXDEV` and the mutant. The former scenario remains, and requires `EDQUOT` (bug 3723). |
| The expected failures of 309, 804, 904, 1303, 2432, 2507, 2508, 2511, 2615, 2708, 2805 and one of 226 must pass | Stricter. |
| The tests and mutants of the fixes of 307, 308 and 1527 are deleted | Justified: those fixes were undone, and the expected failures are back. |
| Rewritten mutants | Each removes the same rule. The one in `RestoreKey` also removes the retry after `ENOSPC`, but its test is of a rejoin. |
| The simulator checks marks and deferred errors | Stricter. It accepts a snapshot's additional mark, and skips the concurrent `fsck` only after the final check. |
| `2712` as restored | Stricter: the deleted case without `wrong_result`. |
| 1053da25 | Stricter: both tests keep their former cases. |
| The slot has 465 bytes; exploration accepts combined faults of the array, and 400 s per tool | The size stays exact. CI does not depend on the other two. |

## Checks that were restored before release 0.4.1

The author of these changes wrote this table, so it is not an independent review.

| check | now |
| --- | --- |
| `EIO` from `close` in a history | Without a fault of its own node or a lost lock, the call must have lasted a lease period, during a fault of a node that has opened its file. That is the documented timeout of bug 308, which stays open. 14 histories of overwrites and appends had one `EIO` after a lease period, and passed. |
| LIO's preemption beside a reset | The target's log decides the expected result: `ETIMEDOUT` if the reset has aborted the preemption, as in 8 of 24 runs, and success otherwise. The winner must be able to write in both cases. The trace found [bug 3910](bug-3910-lio-preemption-skips-writes.md). |
| `AppendTakesFourOrFiveRoundTrips`, renamed | It measures 4.46 round trips with 4.04 commands of the follower, and 5.16 for large records. Its limits are 4.5, 4.25 and 5.3, instead of 4.5, 5 and 5.5. |
| The expected failure of bug 2903 | It runs in virtual time, and erases the free blocks instead of waiting for their reuse. It requires the same cause in the hints, but no longer runs `snapshot diff`. |
| The tests of bugs 3720, 3721 and 3723, the leak of 3701, the second admission wait of 3520 and the deadline of `close` | Each fails with a mutant that undoes its fix. |

## Before release 0.4.1

An independent review of c357cdb1..8a762f5a, by reading only. It includes the table above.

### Weaker than before, or than the promise

| change | what it no longer catches | what would restore it |
| --- | --- | --- |
| `churn` accepts exit code 8 of `scrub` | That code also means that the scrub could not run. It is accepted even without renames. | Require the report of unverified paths. |
| The expected failure of bug 2903 runs in virtual time | The fallback and the message of `snapshot diff` for this cause. The cause itself is now forced, where the case was intermittent. | Accepted. |
| LIO's preemption tests make the victim hold the reservation | Nothing that they caught before. But they show the fence only for that host, and any node can be the victim. | Bug 3910, which has an expected failure. |
| `check_wait` of the core loads gives only a note beside several or partial faults | Any wait, however long, while the manual allows two lease periods for most calls. An earlier fault within one lease period counts as a second one. The check is new, so nothing was lost. | A violation above two lease periods, except for the calls of bugs 307 and 713. |
| `run_waits.py` allows 5 s for an unrelated call, and three times `io_timeout` plus 2 s | A directory that is blocked for longer than the documented 50 ms, but for less than 5 s. Outages have no limit for queued calls, and no check of unrelated calls. | Accepted for a loaded machine. It shows that no call waits for a takeover, not the documented times. |
| `run_waits.py` accepts `EIO` from any call on a file that may be marked | `EIO` from a call that does not report marks. | A list of calls, like `MARK_REPORTS` in `check_contention.py`. |
| `JobChecker` gives only a note for an intact file whose rename gave `EIO` | Every false mark, also in a run without faults. | A violation if no node had a fault. |
| `check_contention.py` accepts `ETIMEDOUT` beside any peer's fault | A timeout that comes too early. It does check that such a write has no effect. | A minimum duration of a lease period. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The snapshot checker follows a chain of copies (7ac84532) | As strict: it continues only from the first entry of a list, while the copy is younger than the snapshot. It still compares the contents, and a missing copy still fails. |
| The history checker's rule for bug 3502 | Stricter: the fault must overlap the create, not any time up to the rename. |
| Its rule for `EIO` from `close` | Stricter: the faulty node must have opened that file. That node may have closed it again, which the rule ignores. The error remains bug 308. |
| LIO's preemption beside a reset | Stricter: the log selects one of the two replies, and the winner's write is always checked. |
| `AppendTakesFourOrFiveRoundTrips` | Stricter than before. The former 4 commands of the follower are not restored: the limit is 4.25. |
| `236` limits the open to 20 s | Stricter, and equal to promise 5. Without the fix it failed only one run of three, so it is a weak test of bug 2420. |
| `test_page_writeback_outlasts_every_timeout` has no `O_SYNC` | As strict: such a writeback no longer commits, so the old scenario would not reach the retry. The mutant is the same. `309` and `1193` cover `O_SYNC`; `309` ignores the result of the first `msync`. |
| Case 3166 is the variant `leaving` of 3163 | The same calls and assertion. |
| `1193` appends through a second descriptor | As strict. An append with `O_SYNC` would fail on the full pool. |
| `3724` stops its accesses when the overwrites end | As strict: later accesses ran beside no overwrite. |
| `3502` has no control case with `fsync` | Stricter: the case must pass without it. |
| The expected failures of 2205, 3120, 3724 and two of 226 must pass | Stricter. 2205, 3120 and 226 have new ones for what remains. |
| `run_waits.py` gives no surviving holder the caller's lock | Justified: such a call blocks by design. |
| Rewritten mutants | Each removes the same rule. |

## Corrections of the simulator's checkers for release 0.4.1

A model that wrote none of these changes has read them. With them, all 655 mutants of commit 3e24af39 are caught.

| change | verdict |
| --- | --- |
| A commit ends a cut only if its journal may belong to a slot (bug 3980) | As strict: the snapshot is still compared with the state at the cut. Only the instant was wrong. It has no scripted test, only two seeds. |
| A plain write ends the tracking of the intents that it overwrites (bug 3982) | As strict: such an intent is no longer on the LUN, and the write must still lie in its node's pool. |
| A repeated append's earlier attempt loses its size (bug 3983) | As strict: the last attempt's size is required, and the earlier one is no longer accepted. It has no scripted test, only its seed. |

Since the review above, [the check of 0.4.1](check-of-0.4.1.md) has tightened the checkers in `tests/exploration`, and the two cases of bug 226 are [expected failures again](bug-3960-exec-blocks-the-event-loop.md).
