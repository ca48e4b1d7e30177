# Bug 2120: tests and mutants that depended on one random schedule

**Found by** the first whole run of the tests after the merge of snapshots and quotas, which shifted every random draw of the simulator. None was a fault of the product.

| test or mutant | cause | fix |
| --- | --- | --- |
| `SlotHasNoNextOwnerWhileAWriteOfItsKeysCanLand`, `EntryAndTimeChangeTogetherIfTheCommitIsLate` | The simulated PREEMPT AND ABORT executes a pending command in a quarter of the draws, as an array may. Both tests assumed that it never does. Wrong guess: that the row also held `kKernelPagesKey`. | The tests choose whether the command has been admitted, and require no effect after the fence. |
| `LeafWithoutRoomForATagIsSplitFirst` | Creating a project now cuts an epoch, so the leaf was split before the snapshot. | The test fills the leaf first. |
| `contents_linked_file` survived | `Inode::parent` is now the XOR over the links, so a second check refused the file with two links. | The file has three links, two of them in one directory. |
| `wait_for_seals`, `merge_skips_covered_orphans` | Only random seeds caught them: the first not within 10 minutes, the second at seed 182. | Each has a directed test. |
| `removed_tree_coverage`, `merged_block_is_retained` | Their tests passed unless a wrongly freed block happened to be reused. | One test fills the volume, and the other counts the retained blocks. |
| `lock_list_has_room_for_a_close` | Its first test took 400 s to fail, of a limit of 900 s. | It names the second test, which fails in 30 ms. |

The same run found that five manual pages lacked their options, that `bench/main-job` copied a directory which the package test hides, and that the
guest of `make test-sendfile` mounted with call counters. A function trace in that guest showed four more patches of the kernel's code, for the
secrets of the first TCP connection. The guest now connects before its other CPUs start, and the trace of two cases is empty.
