// ENOSPC means that no space is on its way back. A wait for space that times out gives ETIMEDOUT.
#include "support/run_with_waiter.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class FullVolumeTest : public FencingModeTest {
 protected:
  static SimulatedClusterOptions GetSmallVolumeOptions() {
    SimulatedClusterOptions options = GetOptions(3);
    options.format.group_count = 2;
    options.lun.command_timeout = 3 * options.format.lease_period;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    victim = CloseFile(cluster, CreateFile(cluster, 0, {root, "victim"}, kMaxTransferSize));
    filler = &CreateFile(cluster, 0, {root, "filler"}, 0);
    while (Append().error == 0) {
    }
  }
  void TearDown() override {
    if (!HasFailure()) {
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  const Operation& Append() {
    return cluster.Run(0, {.type = kWrite, .opener = filler, .size = kMaxTransferSize / 4});
  }

  void ExpectPromptNoSpace(const Operation& operation) {
    EXPECT_EQ(operation.error, ENOSPC);
    EXPECT_LT(operation.return_time - operation.invocation_time, cluster.GetLeasePeriod() / 10);
  }

  // Like Append() through the handle of `opener`, but returns at once.
  auto StartAppend(const Operation* opener) {
    return cluster.GetWorld().Start(
        *cluster.GetNode(0).process,
        cluster.Execute(0, {.type = kWrite, .opener = opener, .size = kMaxTransferSize / 4}));
  }

  const Operation& AddDirectory(size_t node_index) {
    return cluster.Run(
        node_index, {.type = kMakeDirectory, .entry = {root, std::to_string(directory_count++)}});
  }

  // Leaves `victim` in the queue of an unmounted node, and returns the operation that has it open.
  const Operation& MakeOwnerlessOrphanOnFullVolume() {
    const Operation& opener = cluster.Run(2, {.type = kOpen, .inode = victim, .flags = O_RDONLY});
    EXPECT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
    cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
    // Unlike a write, these leave no free block, so every region is marked as full.
    while (AddDirectory(0).error == 0 || AddDirectory(2).error == 0) {
    }
    return opener;
  }

  // Writes one block on the mounted node that is not `process`.
  int WriteBlockOnPeer(const SimulatedProcess& process) {
    const size_t node_index = cluster.GetNodeIndex(process) == 0 ? 2 : 0;
    const Operation& opener =
        cluster.Run(node_index, {.type = kOpen, .inode = filler->inode, .flags = O_RDWR});
    return cluster.Run(node_index, {.type = kWrite, .opener = &opener, .size = kBlockSize}).error;
  }

  [[nodiscard]] bool IsCommit(const LunCommand& command) const {
    return command.kind == Command::Kind::kCompareAndWrite &&
           command.sector >= cluster.GetSuperblock().GetJournalTableSector() &&
           command.sector < GetFirstSector(cluster.GetSuperblock().GetFirstBlock(0));
  }

  // Stops the reclamation of `victim`, which has to read its inode, while heartbeats continue.
  void ExpectRetryableErrorDuringStalledReclamation() {
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.sector == victim.GetAddress().sector;
    };
    cluster.RecordFault(2 * cluster.GetLeasePeriod());
    EXPECT_EQ(Append().error, ETIMEDOUT);
    cluster.Heal();
    EXPECT_EQ(Append().error, 0);
  }

  SimulatedCluster cluster{1, GetSmallVolumeOptions()};
  const InodeId root = cluster.GetRoot();
  InodeId victim;
  const Operation* filler = nullptr;
  size_t directory_count = 0;
};

TEST_P(FullVolumeTest, ReportsNoSpacePromptly) { ExpectPromptNoSpace(Append()); }

TEST_P(FullVolumeTest, StalledReclamationOnAPeerIsRetryable) {
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  ExpectRetryableErrorDuringStalledReclamation();
}

TEST_P(FullVolumeTest, AllocationWaitsForPendingFrees) {
  const Operation allocation = {.type = kAllocate,
                                .opener = &CreateFile(cluster, 0, {root, "new"}, 0),
                                .offset = 0,
                                .size = kMaxTransferSize};
  ExpectPromptNoSpace(cluster.Run(0, allocation));
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  EXPECT_EQ(cluster.Run(0, allocation).error, 0);
}

TEST_P(FullVolumeTest, OrphanOfAnUnmountedNodeIsPendingOnlyOnceItIsClosed) {
  const Operation& opener = cluster.Run(2, {.type = kOpen, .inode = victim, .flags = O_RDONLY});
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  while (Append().error == 0) {
  }
  ExpectPromptNoSpace(Append());
  cluster.Release(opener);
  ExpectRetryableErrorDuringStalledReclamation();
}

TEST_P(FullVolumeTest, UnreportedFreeFromAnOwnerlessQueueIsPending) {
  const Operation& opener = MakeOwnerlessOrphanOnFullVolume();
  // The node that frees the file stops after its commit, before it clears the region's hint.
  const Superblock& superblock = cluster.GetSuperblock();
  const SimulatedProcess* reclaimer = nullptr;
  bool is_committed = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (reclaimer == nullptr && command.sector == victim.GetAddress().sector) {
      reclaimer = command.process;
      // The waiter's grace period ends before the free.
      plan.request_delay = superblock.GetHeartbeatInterval() * 3 / 2;
    }
    if (command.process == reclaimer) {
      plan.is_held = is_committed;
      is_committed |= IsCommit(command);
    }
  };
  cluster.RecordFault(3 * cluster.GetLeasePeriod());
  cluster.Release(opener);
  ASSERT_OK(cluster.WaitUntil([&] { return reclaimer != nullptr; }, cluster.GetLeasePeriod(),
                              "the reclamation"));
  EXPECT_EQ(WriteBlockOnPeer(*reclaimer), 0);
}

TEST_P(FullVolumeTest, LoweredCountOfAnOwnerlessQueueDoesNotProveNoSpace) {
  const Operation& opener = MakeOwnerlessOrphanOnFullVolume();
  // The node that frees the file lowers the count, but neither heartbeats nor clears the hint.
  const Superblock& superblock = cluster.GetSuperblock();
  const Duration interval = superblock.GetHeartbeatInterval();
  const SimulatedProcess* reclaimer = nullptr;
  Instant free_time{};
  bool is_count_lowered = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    const Instant now = cluster.GetWorld().Now();
    if (reclaimer == nullptr && command.sector == victim.GetAddress().sector) {
      reclaimer = command.process;
      plan.request_delay = 3 * interval;
      free_time = now + plan.request_delay;
    }
    if (command.process != reclaimer || now < free_time - interval / 4 ||
        now > free_time + 2 * interval) {
      return;
    }
    const bool is_read = command.kind == Command::Kind::kRead;
    const bool is_heartbeat = command.priority == Priority::kHeartbeat;
    if (is_heartbeat && is_read && now < free_time) {
      plan.reply_delay = interval / 2;
    } else if ((is_heartbeat && !is_read && now >= free_time) ||
               (command.sector >= superblock.GetRegionAddress(0).sector &&
                command.sector < superblock.GetJournalTableSector())) {
      plan.request_delay = 3 * interval;
    } else if (!is_heartbeat && !is_read) {
      is_count_lowered |= command.sector - kSlotTableSector < superblock.slot_count;
    }
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  cluster.Release(opener);
  ASSERT_OK(cluster.WaitUntil([&] { return reclaimer != nullptr; }, cluster.GetLeasePeriod(),
                              "the reclamation"));
  EXPECT_EQ(WriteBlockOnPeer(*reclaimer), 0);
  EXPECT_TRUE(is_count_lowered);
}

TEST_P(FullVolumeTest, OrphanOfAnUnlinkThatWaitsForTheDirectoryTimesDoesNotStayPending) {
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == root.GetAddress(kDirectoryStateIndex).sector;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  const auto unlink =
      cluster.GetWorld().Start(*cluster.GetNode(1).process,
                               cluster.Execute(1, {.type = kUnlink, .entry = {root, "victim"}}));
  cluster.GetWorld().RunFor(5 * cluster.GetSuperblock().GetHeartbeatInterval());
  ASSERT_FALSE(unlink->has_value());
  ASSERT_FALSE(cluster.IsReclaimed(victim));
  cluster.Heal();
  ASSERT_OK(cluster.WaitUntil([&] { return cluster.IsReclaimed(victim); }, cluster.GetLeasePeriod(),
                              "the reclamation"));
  while (Append().error == 0) {
  }
  ExpectPromptNoSpace(Append());
}

TEST_P(FullVolumeTest, DirectoryChangeGetsSpaceOrNoSpaceFromHealthyPeers) {
  while (AddDirectory(0).error == 0) {
  }
  // Each attempt starts without pressure, at another phase of the peers' heartbeats.
  for (int attempt = 0; attempt < 10; ++attempt) {
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * (100 + attempt) / 200);
    ExpectPromptNoSpace(AddDirectory(0));
  }
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  EXPECT_EQ(AddDirectory(0).error, 0);
}

TEST_P(FullVolumeTest, DirectoryChangeGetsPendingFreesBesideAnUnresponsiveNode) {
  while (AddDirectory(0).error == 0) {
  }
  cluster.PauseNode(1);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 4);
  ASSERT_EQ(cluster.Run(2, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  EXPECT_EQ(AddDirectory(0).error, 0);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

TEST_P(FullVolumeTest, PausedNodeKeepsAnUnlinkedFileThatItHasNotReportedYet) {
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = victim, .flags = O_RDONLY});
  cluster.PauseNode(1);
  ASSERT_EQ(cluster.Run(2, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  const auto append = StartAppend(filler);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 2);
  cluster.Heal();
  ASSERT_OK(cluster.WaitUntil([&] { return append->has_value(); }, cluster.GetLeasePeriod(),
                              "the append"));
  EXPECT_EQ((**append)->error, ENOSPC);
  EXPECT_EQ(cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = 1}).error, 0);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

TEST_P(FullVolumeTest, DirectoryChangeIsDeferredBesideAnUnresponsiveNode) {
  while (AddDirectory(0).error == 0) {
  }
  size_t link_count = 0;
  const auto make_link = [&] {
    return Operation{.type = kLink, .entry = {root, MakeLongName(link_count)}, .inode = victim};
  };
  while (cluster.Run(0, make_link()).error == 0) {
    ++link_count;
  }
  const Duration interval = cluster.GetSuperblock().GetHeartbeatInterval();
  Filesystem& filesystem = *cluster.GetNode(0).filesystem;
  const auto expect_deferral = [&](auto call) {
    CallWaiter waiter{.may_defer = true};
    const Instant start = cluster.GetWorld().Now();
    EXPECT_TRUE(HasErrorKind(
        cluster.GetWorld().Run(*cluster.GetNode(0).process, RunWithWaiter(waiter, std::move(call))),
        ErrorKind::kDeferred));
    // 50 ms on a clock that may be 3% slow.
    EXPECT_LT(cluster.GetWorld().Now() - start, std::chrono::milliseconds(52));
  };
  cluster.PauseNode(1);
  expect_deferral(filesystem.MakeNode({}, {root, "first"}, S_IFDIR | 0755, 0));
  expect_deferral(filesystem.MakeNode({}, {root, "second"}, S_IFDIR | 0755, 0));
  expect_deferral(filesystem.Link({}, victim, make_link().entry));
  cluster.GetWorld().RunFor(5 * interval);
  expect_deferral(filesystem.Create({}, {root, "new"}, 0644, O_RDWR));
  ASSERT_EQ(cluster.Run(0, {.type = kTruncate, .inode = victim, .size = 0}).error, 0);
  EXPECT_EQ(AddDirectory(0).error, 0);
}

TEST_P(FullVolumeTest, WriteGetsTheBlocksThatAnUnresponsiveNodeHasDeleted) {
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  cluster.PauseNode(1);
  EXPECT_EQ(Append().error, 0);
}

TEST_P(FullVolumeTest, WriteGetsTheBlocksOfAnOrphanThatADeadNodeHadOpen) {
  ASSERT_EQ(cluster.Run(2, {.type = kOpen, .inode = victim, .flags = O_RDONLY}).error, 0);
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  // Node 1 learns of the takeover only after the recovery of node 2 has ended.
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.priority == Priority::kHeartbeat && command.process == cluster.GetNode(1).process) {
      plan.reply_delay = cluster.GetSuperblock().GetHeartbeatInterval() / 4;
    }
  };
  cluster.CrashNode(2);
  EXPECT_EQ(Append().error, 0);
}

TEST_P(FullVolumeTest, DelayedNoSpaceDecisionIsNotReported) {
  // Appends through one handle wait for each other.
  const Operation& second_opener =
      cluster.Run(0, {.type = kOpen, .inode = filler->inode, .flags = O_RDWR});
  // The last read of a refill before its ENOSPC is that of its journal.
  const Superblock& superblock = cluster.GetSuperblock();
  bool has_decided = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.process == cluster.GetNode(0).process && command.kind == Command::Kind::kRead &&
        command.sector >= superblock.GetJournalTableSector() &&
        command.sector < superblock.GetJournalTableEnd()) {
      plan.is_held = !std::exchange(has_decided, true);
    }
  };
  cluster.RecordFault(2 * cluster.GetLeasePeriod());
  const auto first = StartAppend(filler);
  ASSERT_OK(
      cluster.WaitUntil([&] { return has_decided; }, cluster.GetLeasePeriod(), "the decision"));
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  const auto second = StartAppend(&second_opener);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 5 / 4);
  cluster.Heal();
  ASSERT_OK(cluster.WaitUntil([&] { return first->has_value() && second->has_value(); },
                              cluster.GetLeasePeriod(), "both writes"));
  EXPECT_EQ((**first)->error, ETIMEDOUT);
  EXPECT_EQ((**second)->error, ETIMEDOUT);
  EXPECT_EQ(Append().error, 0);
}

TEST_P(FullVolumeTest, SlotTableFromBeforeTheGracePeriodEndedDoesNotProveNoSpace) {
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  // Node 0 reads the table before node 1 has reported its orphan, and gets it after the grace
  // period.
  const Duration interval = cluster.GetSuperblock().GetHeartbeatInterval();
  const Instant report_time = cluster.GetWorld().Now() + 2 * interval;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == victim.GetAddress().sector;
    const Duration delay = report_time - cluster.GetWorld().Now();
    if (delay <= Duration::zero()) {
      return;
    }
    if (command.priority == Priority::kHeartbeat && command.process == cluster.GetNode(1).process) {
      plan.request_delay = delay;
    } else if (command.priority != Priority::kHeartbeat && command.sector == kSlotTableSector) {
      plan.reply_delay = 6 * interval;
    }
  };
  cluster.RecordFault(2 * cluster.GetLeasePeriod());
  EXPECT_EQ(Append().error, ETIMEDOUT);
}

TEST_P(FullVolumeTest, PoolReleaseWithADelayedReplyIsPending) {
  // Node 1 takes free blocks into its pool, and the others use up the bitmap.
  ASSERT_EQ(cluster.Run(0, {.type = kTruncate, .inode = filler->inode, .size = 0}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  CloseFile(cluster, CreateFile(cluster, 1, {root, "small"}, 4 * kBlockSize));
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  bool has_released = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.process == cluster.GetNode(1).process && IsCommit(command) &&
        !std::exchange(has_released, true)) {
      plan.reply_delay = cluster.GetLeasePeriod() / 2;
    }
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  const Operation append = {.type = kWrite, .opener = filler, .size = 4 * kBlockSize};
  while (cluster.Run(0, append).error == 0) {
  }
  ASSERT_TRUE(has_released);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(0, append).error, ENOSPC);
}

TEST_P(FullVolumeTest, WriteGetsTheBlocksOfAnOrphanRightAfterItsMediumErrorEnds) {
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "victim"}}).error, 0);
  bool was_refused = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == victim.GetAddress().sector;
    was_refused |= plan.is_refused;
  };
  cluster.RecordFault(3 * cluster.GetLeasePeriod());
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  ExpectPromptNoSpace(Append());
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 2);
  was_refused = false;
  ASSERT_OK(cluster.WaitUntil([&] { return was_refused; }, cluster.GetLeasePeriod(), "a retry"));
  cluster.GetWorld().RunFor(cluster.GetSuperblock().GetHeartbeatInterval());
  cluster.Heal();
  EXPECT_EQ(Append().error, 0);
}

TEST_P(FullVolumeTest, RenameWaitsForAHolderWhoseCommitWaitsForSpace) {
  const InodeId orphan = CloseFile(cluster, *filler);
  ASSERT_EQ(cluster.Run(0, {.type = kTruncate, .inode = victim, .size = 0}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "filler"}}).error, 0);
  const Operation& opener = CreateFile(cluster, 0, {root, "new"}, 0);
  // The commit has to move refused data to blocks that only the reclamation of `orphan` can supply.
  constexpr size_t kFileSize = kMaxTransferSize * 3 / 4;
  const Instant free_time = cluster.GetWorld().Now() + cluster.GetLeasePeriod() / 2;
  size_t refused_size = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == orphan.GetAddress().sector) {
      plan.request_delay = std::max(plan.request_delay, free_time - cluster.GetWorld().Now());
    } else if (command.kind == Command::Kind::kWrite && refused_size < kFileSize) {
      plan.is_refused = true;
      // A refused write is bisected down to single blocks.
      refused_size += command.data.size() == kBlockSize ? kBlockSize : 0;
    }
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = kFileSize}).error, 0);
  const Operation& rename =
      cluster.Run(2, {.type = kRename, .entry = {root, "new"}, .target = {root, "published"}});
  EXPECT_EQ(rename.error, 0);
  EXPECT_GT(rename.return_time, free_time);
}

INSTANTIATE_TEST_SUITE_P(Fencing, FullVolumeTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
