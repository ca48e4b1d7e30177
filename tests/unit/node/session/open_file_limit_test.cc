// Open, unlinked files beyond the capacities of the open lists and of the orphan queues.
#include "format/slot_area.h"
#include "testing/simulator/offline_tools.h"
#include "tools/fsck/repair.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class OpenFileLimitTest : public FencingModeTest {
 protected:
  using Openers = std::vector<const Operation*>;

  // The open lists and a queue each hold 156 files.
  static constexpr size_t kFileCount = 340;

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }

  // Creates files that each of `opening_nodes` has open when node 0 unlinks them.
  Openers CreateOrphans(size_t file_count, const std::vector<size_t>& opening_nodes) {
    Openers openers;
    for (size_t index = 0; index < file_count && !HasFailure(); ++index) {
      const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, {root, "file"}, 1));
      for (const size_t node_index : opening_nodes) {
        openers.push_back(&cluster.Run(node_index, {.type = kOpen, .inode = id, .flags = O_RDWR}));
      }
      EXPECT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "file"}}).error, 0) << index;
    }
    return openers;
  }

  // Ignores the handles that have been released.
  size_t CountReadableFiles(const Openers& openers, size_t node_index) {
    return std::ranges::count_if(openers, [&](const Operation* opener) {
      return opener->node_index == node_index && opener->release_tick == kNever &&
             cluster.Run(node_index, {.type = kRead, .opener = opener, .offset = 0, .size = 1})
                 .HasSucceeded();
    });
  }

  uint64_t CountOrphansAfterReclamation() {
    cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
    return cluster.CheckVolumeCopy().value().orphan_inode_count;
  }

  // With `node_index`, only that node's commands fail.
  void RefuseSector(RecordAddress address, std::optional<size_t> node_index = std::nullopt) {
    cluster.GetHooks().intercept_command = [=, this](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = CoversRecord(command, address) &&
                        (!node_index || command.process == cluster.GetNode(*node_index).process);
    };
  }

  SimulatedCluster cluster{1, GetOptions(3)};
  const Superblock& superblock = cluster.GetSuperblock();
  const InodeId root = cluster.GetRoot();
};

TEST_P(OpenFileLimitTest, KeepsFilesThatTheSameNodeUnlinked) {
  const Openers openers = CreateOrphans(kFileCount, {0});
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount);
  EXPECT_EQ(CountReadableFiles(openers, 0), kFileCount);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(OpenFileLimitTest, ReclaimsOtherOrphansWhileAPeerKeepsItsFiles) {
  const Openers openers = CreateOrphans(kFileCount, {1});
  CreateOrphans(kFileCount, {});
  for (size_t index = 0; index < openers.size(); index += 2) {
    cluster.Release(*openers[index]);
  }
  for (size_t index = 1; index < openers.size(); index += 2) {
    ASSERT_EQ(cluster.Run(1, {.type = kWrite, .opener = openers[index], .size = 1}).error, 0);
  }
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount / 2);
  EXPECT_EQ(CountReadableFiles(openers, 1), kFileCount / 2);
  ASSERT_OK(RunFinalCheck(cluster));
}

// Bug 2712.
TEST_P(OpenFileLimitTest, PinningNodeReadsOnlyQueuesWithNewOrphans) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const SlotIndex slot = FindSlotIndex(cluster, 0);
  std::set<uint32_t> read_records;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& /*plan*/) {
    for (uint32_t record = 0; record < superblock.orphan_record_count; ++record) {
      if (command.process == cluster.GetNode(1).process &&
          CoversRecord(command, superblock.GetOrphanQueueAddress(slot, record))) {
        read_records.insert(record);
      }
    }
  };
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_EQ(read_records.size(), 0);
  const Openers openers = CreateOrphans(1, {1});
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + 1);
  EXPECT_EQ(read_records.size(), 1);
  EXPECT_EQ(CountReadableFiles(openers, 1), 1);
}

// The pinning node's cache has each inode from before its unlink (bug 3601).
TEST_P(OpenFileLimitTest, OlderCachedInodesCauseNoConflictWithThePin) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const Slot slot = VolumeView(cluster.GetLun().GetStore(), superblock)
                        .ReadRecord<Slot>(Superblock::GetSlotAddress(FindSlotIndex(cluster, 1)))
                        .value();
  EXPECT_GT(slot.statistics.commit_count, 0);
  EXPECT_LT(slot.statistics.conflict_count, slot.statistics.commit_count / 4);
}

// The owner's heartbeat can show an append as late as the pinning node's fifth report.
TEST_P(OpenFileLimitTest, GracePeriodAwaitsFiveReportsOfAPinningNode) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const RecordAddress address = Superblock::GetSlotAddress(FindSlotIndex(cluster, 1));
  const auto read_report_number = [&] {
    return VolumeView(cluster.GetLun().GetStore(), superblock)
        .ReadRecord<Slot>(address)
        .value()
        .heartbeat_count;
  };
  cluster.PauseNode(1);
  CreateOrphans(1, {});
  cluster.GetWorld().RunFor(4 * superblock.GetHeartbeatInterval());
  const uint64_t first_number = read_report_number();
  cluster.ResumeNode(1);
  while (read_report_number() < first_number + 4) {
    cluster.GetWorld().RunFor(superblock.GetHeartbeatInterval() / 10);
  }
  cluster.PauseNode(1);
  cluster.GetWorld().RunFor(8 * superblock.GetHeartbeatInterval());
  EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, kFileCount + 1);
  cluster.ResumeNode(1);
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount);
}

TEST_P(OpenFileLimitTest, UnlinksMoreListedFilesThanTheQueueHolds) {
  constexpr size_t kListedCount = 100;
  const Openers first = CreateOrphans(kListedCount, {1});
  const Openers second = CreateOrphans(kListedCount, {2});
  EXPECT_EQ(CountOrphansAfterReclamation(), 2 * kListedCount);
  EXPECT_EQ(CountReadableFiles(first, 1) + CountReadableFiles(second, 2), 2 * kListedCount);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(OpenFileLimitTest, KeepsFilesUntilTheSecondNodeClosesThem) {
  const Openers openers = CreateOrphans(kFileCount, {1, 2});
  cluster.ReleaseAll(1);
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount);
  EXPECT_EQ(CountReadableFiles(openers, 2), kFileCount);
  cluster.ReleaseAll(2);
  EXPECT_EQ(CountOrphansAfterReclamation(), 0);
}

TEST_P(OpenFileLimitTest, KeepsAFileInTheQueueOfAnUnmountedNode) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const Openers openers = CreateOrphans(1, {1});
  cluster.GetWorld().Run(*cluster.GetNode(0).process, cluster.Unmount(0));
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + 1);
  EXPECT_EQ(CountReadableFiles(openers, 1), 1);
}

TEST_P(OpenFileLimitTest, KeepsAFileInTheQueueOfASlotThatItsNodeLastSawFree) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const SlotIndex slot = FindSlotIndex(cluster, 0);
  cluster.GetWorld().Run(*cluster.GetNode(0).process, cluster.Unmount(0));
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.process == cluster.GetNode(1).process &&
                      (CoversRecord(command, Superblock::GetSlotAddress(slot)) ||
                       CoversRecord(command, GetSlotBackupAddress(superblock, slot)));
  };
  ASSERT_OK(cluster.MountAll());
  ASSERT_EQ(FindSlotIndex(cluster, 0), slot);
  const Openers openers = CreateOrphans(1, {1});
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + 1);
  EXPECT_EQ(CountReadableFiles(openers, 1), 1);
}

TEST_P(OpenFileLimitTest, KeepsAFileThatAnotherNodePinsAndClosesWithinItsGracePeriod) {
  const auto run_for_intervals = [&](int count) {
    cluster.GetWorld().RunFor(count * superblock.GetHeartbeatInterval());
  };
  CreateOrphans(kFileCount, {0, 1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const Openers openers = CreateOrphans(1, {0, 1});
  // Node 2 prolongs the grace period. Node 1 reports only while node 0 has the file pinned.
  cluster.PauseNode(2);
  cluster.PauseNode(1);
  run_for_intervals(3);
  cluster.ResumeNode(1);
  // Each batch takes the queue's next record, so the file would return to its previous one.
  for (uint32_t record = 1; record < superblock.orphan_record_count; ++record) {
    CreateOrphans(1, {});
    run_for_intervals(2);
  }
  cluster.PauseNode(1);
  cluster.Release(*openers[0]);
  run_for_intervals(3);
  cluster.ResumeNode(2);
  run_for_intervals(6);
  cluster.ResumeNode(1);
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + 1);
  EXPECT_EQ(CountReadableFiles(openers, 1), 1);
}

TEST_P(OpenFileLimitTest, FreesTheFilesOfADeadNodeUnlessAPeerHasThemOpen) {
  constexpr size_t kSharedCount = 10;
  const SlotIndex slot_index = FindSlotIndex(cluster, 1);
  // A peer reads the area of a free slot once whatever its `orphan_count`, so only the second crash
  // in that slot depends on the count that recovery sets.
  for (const bool restarts : {false, false, true}) {
    ASSERT_OK(cluster.MountAll());
    if (GetParam()) {
      ASSERT_EQ(FindSlotIndex(cluster, 1), slot_index);
    }
    CreateOrphans(kFileCount, {1});
    const Openers openers = CreateOrphans(kSharedCount, {1, 2});
    EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + kSharedCount);
    cluster.CrashNode(1);
    if (restarts) {
      ASSERT_OK(cluster.MountAll());
    }
    EXPECT_EQ(CountOrphansAfterReclamation(), kSharedCount);
    EXPECT_EQ(CountReadableFiles(openers, 2), kSharedCount);
    cluster.ReleaseAll(2);
  }
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(OpenFileLimitTest, KeepsFilesInAQueueRecordThatTheirNodeCannotRead) {
  CreateOrphans(kFileCount, {1});
  RefuseSector(superblock.GetOrphanQueueAddress(FindSlotIndex(cluster, 0), 1), 1);
  const Openers openers = CreateOrphans(kFileCount / 2, {1});
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + kFileCount / 2);
  EXPECT_EQ(CountReadableFiles(openers, 1), kFileCount / 2);
}

TEST_P(OpenFileLimitTest, KeepsAFileInAQueueThatItsNodeCannotRead) {
  CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  const SlotIndex slot = FindSlotIndex(cluster, 0);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    for (uint32_t record = 0; record < superblock.orphan_record_count; ++record) {
      plan.is_refused |= command.process == cluster.GetNode(1).process &&
                         CoversRecord(command, superblock.GetOrphanQueueAddress(slot, record));
    }
  };
  const Openers openers = CreateOrphans(1, {1});
  EXPECT_EQ(CountOrphansAfterReclamation(), kFileCount + 1);
  EXPECT_EQ(CountReadableFiles(openers, 1), 1);
}

TEST_P(OpenFileLimitTest, ReclaimsAndKeepsFilesWithAnUnreadableOpenList) {
  constexpr size_t kListedCount = Slot::kMaxOpenInodeCount + 2;
  RefuseSector(superblock.GetOpenListAddress(FindSlotIndex(cluster, 1), 1));
  const Openers openers = CreateOrphans(kListedCount, {1});
  CreateOrphans(kListedCount, {});
  EXPECT_EQ(CountOrphansAfterReclamation(), kListedCount);
  EXPECT_EQ(CountReadableFiles(openers, 1), kListedCount);
}

TEST_P(OpenFileLimitTest, KeepsFilesWhoseOpenListIsCorruptedAfterItsWrite) {
  constexpr size_t kListedCount = Slot::kMaxOpenInodeCount + 2;
  const Openers openers = CreateOrphans(kListedCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kListedCount);
  const SectorNumber sector = superblock.GetOpenListAddress(FindSlotIndex(cluster, 1), 0).sector;
  const auto flip_bits = [&] {
    for (uint32_t index = 0; index < superblock.GetOpenListCount(); ++index) {
      cluster.GetLun().GetStore().FlipBit(sector + index, 0);
    }
  };
  bool is_corrupted = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (command.sector == sector && command.process == cluster.GetNode(0).process &&
        !std::exchange(is_corrupted, true)) {
      flip_bits();
    }
  };
  CreateOrphans(1, {1});
  CreateOrphans(kListedCount, {});
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  ASSERT_TRUE(is_corrupted);
  EXPECT_EQ(CountReadableFiles(openers, 1), kListedCount);
  flip_bits();
  EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, kListedCount + 1);
}

TEST_P(OpenFileLimitTest, KeepsAFileWhileTheOpenListsGetNoAnswer) {
  const RecordAddress address = superblock.GetOpenListAddress(FindSlotIndex(cluster, 1), 0);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost = CoversRecord(command, address);
  };
  const Openers openers = CreateOrphans(Slot::kMaxOpenInodeCount + 1, {1});
  EXPECT_EQ(CountOrphansAfterReclamation(), openers.size());
  EXPECT_EQ(CountReadableFiles(openers, 1), openers.size());
}

TEST_P(OpenFileLimitTest, FsckRepairsABrokenPinList) {
  const Openers openers = CreateOrphans(kFileCount, {1});
  ASSERT_EQ(CountOrphansAfterReclamation(), kFileCount);
  SectorStore store = cluster.GetLun().GetStore();
  const RecordAddress address = openers[kFileCount * 3 / 4]->inode.GetAddress();
  ASSERT_TRUE(IsPinned(VolumeView(store, superblock).ReadRecord<Inode>(address).value()));
  store.FlipBit(address.sector, 0);
  EXPECT_EQ(CheckStore(store, false).value().problems.at(0).type, ProblemType::kBadOrphan);

  World world(1);
  SimulatedProcess& tool = world.StartProcess(world.AddMachine());
  ImmediateDevice device(store);
  ASSERT_OK(world.Run(tool, RepairVolume(tool, device)));
  EXPECT_TRUE(CheckStore(store, false).value().IsClean());
}

INSTANTIATE_TEST_SUITE_P(Fencing, OpenFileLimitTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
