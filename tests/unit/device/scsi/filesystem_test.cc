// Whole nodes with default options on the mock target, in virtual time.
#include <absl/cleanup/cleanup.h>

#include "protocol/snapshot_device.h"
#include "support/trim_volume.h"
#include "tools/eviction/eviction.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/repair.h"
#include "unit/device/scsi/filesystem_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

TEST_F(ScsiFilesystemTest, CallsOutlastAnAluaTransition) {
  RunFailover(
      [](MockPath& path) {
        path.intercept = [](const Request& request) {
          return IsInquiry(request) ? std::nullopt : std::optional(MakeSense(0x2, 0x04, 0x0A));
        };
      },
      [](MockPath& path) { path.intercept = nullptr; });
}

TEST_F(ScsiFilesystemTest, CallsOutlastBlockedPorts) {
  RunFailover([](MockPath& path) { path.should_hold = IsAnyCommand; },
              [&](MockPath& path) { target.Release(path); });
}

TEST_F(ScsiFilesystemTest, CallsOutlastAFailoverAfterWhichOneControllerStaysDown) {
  RunFailover([](MockPath& path) { path.is_down = true; },
              [](MockPath& path) { path.is_down = std::stoi(path.info.name) % 2 == 0; });
}

TEST_F(ScsiFilesystemTest, CallsOutlastTheDeletionOfAllPaths) {
  RunFailover(DeletePath, RestorePath);
}

TEST_F(ScsiFilesystemTest, FencedNodeRejoinsWithAFailedPath) {
  ScsiNode& victim = MountNode();
  ScsiNode& peer = MountNode();
  victim.initiator.host.paths[3].is_down = true;
  ASSERT_THAT(victim.initiator.Run(victim.PublishFile("before")), Succeeds());
  victim.initiator.process.Pause();
  ASSERT_TRUE(world.RunUntil([&] { return victim.initiator.host.paths[0].key == 0; }, 60s));
  victim.initiator.process.Resume();
  world.RunFor(10s);
  EXPECT_THAT(victim.initiator.Run(victim.PublishFile("after")), Succeeds());
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("after")), Succeeds());
}

TEST_F(ScsiFilesystemTest, VolumeStaysConsistentWhilePathsAreRemappedRepeatedly) {
  MockTarget blank_target(world);
  MockPath& blank_path = blank_target.AddHost(1).paths[0];
  const Instant end_time = world.Now() + 40s;
  size_t error_count = 0;
  const auto replace_files = [&](ScsiNode& node, int worker_index) -> Task<> {
    for (int index = 0; world.Now() < end_time; ++index) {
      const std::string name = fmt::format("{}-{}", worker_index, index);
      const Status publish_status = co_await node.PublishFile(name);
      const Status rename_status = co_await node.filesystem.Rename(
          {}, node.GetEntry(name), node.GetEntry(std::to_string(index % 8)), RenameMode::kReplace);
      error_count += publish_status && rename_status ? 0 : 1;
      co_await node.initiator.process.Sleep(100ms);
    }
  };
  for (int node_index = 0; node_index < 3; ++node_index) {
    ScsiNode& node = MountNode(2);
    MockPath& path = node.initiator.host.paths[0];
    path.intercept = [&](const Request& request) {
      return path.lun_identifier == 1 || IsInquiry(request)
                 ? std::nullopt
                 : std::optional(blank_target.Execute(blank_path, request));
    };
    for (int index = 0; index < 3; ++index) {
      node.initiator.process.Spawn(replace_files(node, 3 * node_index + index));
    }
  }
  while (world.Now() < end_time) {
    for (const uint8_t identifier : {2, 1}) {
      world.RunFor(identifier == 2 ? 1507ms : 3s);
      for (ScsiNode& node : nodes) {
        node.initiator.host.paths[0].lun_identifier = identifier;
      }
    }
  }
  world.RunFor(60s);
  EXPECT_EQ(error_count, 0);
  for (ScsiNode& node : nodes) {
    ASSERT_THAT(node.initiator.Run(node.filesystem.Unmount()), Succeeds());
  }
  Initiator& tool = Open(1);
  const Result<CheckReport> report = tool.Run(
      CheckVolume(tool.process, tool.device, {.verify_data = true, .detect_activity = false}));
  ASSERT_THAT(report, Succeeds());
  for (const Problem& problem : report->problems) {
    ADD_FAILURE() << problem.ToString();
  }
}

TEST_F(ScsiFilesystemTest, FullThinPoolFailsChangesWithoutEndingTheIncarnation) {
  ScsiNode& node = MountNode();
  ScsiNode& peer = MountNode();
  ASSERT_THAT(node.initiator.Run(node.PublishFile("before")), Succeeds());
  const std::vector<uint64_t> keys = target.ListKeys();
  target.is_pool_full = true;
  EXPECT_THAT(node.initiator.Run(node.PublishFile("refused")), FailsWithCode(ENOSPC));
  world.RunFor(60s);
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("before")), Succeeds());
  target.is_pool_full = false;
  EXPECT_THAT(node.initiator.Run(node.PublishFile("after")), Succeeds());
  EXPECT_EQ(target.ListKeys(), keys);
}

TEST_F(ScsiFilesystemTest, WriteProtectedSnapshotIsReadable) {
  ScsiNode& node = MountNode();
  ASSERT_THAT(node.initiator.Run(node.PublishFile("tile")), Succeeds());
  EXPECT_FALSE(node.initiator.Run(IsWriteProtected(node.initiator.process, node.initiator.device)));
  const Superblock superblock = node.filesystem.GetSuperblock();
  nodes.clear();
  MockHost& snapshot_host = target.AddHost(1);
  snapshot_host.paths[0].intercept = [](const Request& request) {
    return request.IsWrite() ? std::optional(MakeSense(0x7, 0x27, 0)) : std::nullopt;
  };
  target.reservation_type = 0;
  Initiator& reader = Open(snapshot_host);
  ASSERT_TRUE(reader.Run(IsWriteProtected(reader.process, reader.device)));
  SnapshotDevice snapshot(reader.process, reader.device, superblock);
  Filesystem filesystem(reader.process, snapshot, reader.process, "reader");
  const absl::Cleanup end_tasks = [&] { reader.process.Crash(); };
  ASSERT_THAT(reader.Run(snapshot.StartWatching()), Succeeds());
  ASSERT_THAT(reader.Run(filesystem.Mount()), Succeeds());
  world.RunFor(2 * superblock.lease_period);
  const Result<Attributes> tile =
      reader.Run(filesystem.Lookup({}, {superblock.GetRootInode(), "tile"}));
  ASSERT_THAT(tile, Succeeds());
  EXPECT_EQ(tile->size, 100'000);
  EXPECT_THAT(reader.Run(filesystem.Unmount()), Succeeds());
}

TEST_F(ScsiFilesystemTest, ReservationDoesNotHideWriteProtection) {
  MountNode();
  Initiator& writer = Open(1);
  EXPECT_FALSE(writer.Run(IsWriteProtected(writer.process, writer.device)));
  // Until the host registers, its writes get a reservation conflict.
  const size_t key_count = target.ListKeys().size();
  MockHost& snapshot_host = target.AddHost(1);
  snapshot_host.paths[0].intercept = [this, key_count](const Request& request) {
    return request.IsWrite() && target.ListKeys().size() > key_count
               ? std::optional(MakeSense(0x7, 0x27, 0))
               : std::nullopt;
  };
  Initiator& reader = Open(snapshot_host);
  EXPECT_TRUE(reader.Run(IsWriteProtected(reader.process, reader.device)));
}

TEST_F(ScsiFilesystemTest, TrimNeedsAnUnmapThatZeroesSectors) {
  target.is_thin = true;
  ScsiNode& node = MountNode();
  EXPECT_THAT(node.initiator.Run(TrimVolume(node.filesystem)), FailsWithCode(ENOTSUP));
}

class ScsiLargeRegionTest : public ScsiFilesystemTest {
 protected:
  ScsiLargeRegionTest() : ScsiFilesystemTest({.slot_count = 8, .groups_per_region = 512}) {}
};

// Bug 2860.
TEST_F(ScsiLargeRegionTest, TrimUnmapsAndCountsWholeGranules) {
  target.is_thin = true;
  target.max_unmap_sectors = 100'000;
  ScsiNode& node = MountNode();
  const uint64_t free_size = node.initiator.Run(TrimVolume(node.filesystem)).value();
  ASSERT_THAT(node.initiator.Run(node.filesystem.Unmount()), Succeeds());
  target.unmapped_sector_count = 0;
  target.unmap_granularity = (42 << 20) / kSectorSize;
  ScsiNode& next = MountNode();
  const uint64_t size = next.initiator.Run(TrimVolume(next.filesystem)).value();
  EXPECT_EQ(size, target.unmapped_sector_count * kSectorSize);
  EXPECT_GT(size, free_size * 3 / 4);
}

TEST_F(ScsiFilesystemTest, TrimRefusesAGranuleThatExceedsABatch) {
  target.is_thin = true;
  target.max_unmap_sectors = UINT32_MAX;
  target.unmap_granularity = (256 << 20) / kSectorSize;
  ScsiNode& node = MountNode();
  EXPECT_THAT(node.initiator.Run(TrimVolume(node.filesystem)), FailsWithCode(ERANGE));
}

TEST_F(ScsiFilesystemTest, TrimUnmapsFreeBlocksButNotAfterATakeover) {
  target.is_thin = true;
  target.max_unmap_sectors = 3000;
  ScsiNode& victim = MountNode();
  ScsiNode& peer = MountNode();
  ScsiNode& leaver = MountNode();
  ASSERT_THAT(leaver.initiator.Run(leaver.PublishFile("before")), Succeeds());
  ASSERT_THAT(leaver.initiator.Run(leaver.filesystem.Unmount()), Succeeds());
  const Result<uint64_t> size = victim.initiator.Run(TrimVolume(victim.filesystem));
  ASSERT_THAT(size, Succeeds());
  EXPECT_GT(*size, 0);
  EXPECT_EQ(std::exchange(target.unmapped_sector_count, 0) * kSectorSize, *size);
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("before")), Succeeds());

  bool is_unmap_held = false;
  for (MockPath& path : victim.initiator.host.paths) {
    path.should_hold = [&](const Request& request) {
      is_unmap_held |= request.cdb[0] == 0x42;
      return request.cdb[0] == 0x42;
    };
  }
  const auto trim = [&]() -> Task<> { std::ignore = co_await TrimVolume(victim.filesystem); };
  victim.initiator.process.Spawn(trim());
  ASSERT_TRUE(world.RunUntil([&] { return is_unmap_held; }, 10s));
  victim.initiator.process.Pause();
  world.RunFor(60s);
  for (MockPath& path : victim.initiator.host.paths) {
    target.Release(path);
  }
  world.RunFor(1s);
  EXPECT_EQ(target.unmapped_sector_count, 0);
}

TEST_F(ScsiFilesystemTest, FilesSurviveAPowerLossOfAnArrayThatRestrictsModeSense) {
  target.restricts_mode_sense = true;
  ScsiNode& writer = MountNode();
  ASSERT_THAT(writer.initiator.Run(writer.PublishFile("tile")), Succeeds());
  nodes.clear();
  target.DiscardCache();
  ScsiNode& reader = MountNode();
  EXPECT_THAT(reader.initiator.Run(reader.VerifyFile("tile")), Succeeds());
}

TEST_F(ScsiFilesystemTest, LocksOutlastAnInterruptedPreemptionUntilOneLunReset) {
  ScsiNode& victim = MountNode();
  ScsiNode& peer = MountNode();
  MountNode();
  MountNode();
  ASSERT_THAT(victim.initiator.Run(victim.WriteTemporaryFile("locked")), Succeeds());
  victim.initiator.process.Pause();
  // The target removes the key, and the answer is lost.
  for (ScsiNode& node : nodes) {
    for (MockPath& path : node.initiator.host.paths) {
      path.intercept = [&](const Request& request) -> std::optional<Response> {
        if (!IsReserveOut(request, ReserveOutAction::kPreemptAndAbort)) {
          return std::nullopt;
        }
        target.Execute(path, request);
        return MakeTransportError();
      };
    }
  }
  // Fails for the file's contents once the write lock is void.
  while (HasErrorCode(peer.initiator.Run(peer.VerifyFile("locked.tmp")), ETIMEDOUT)) {
    ASSERT_LT(world.Now(), 120s);
  }
  EXPECT_EQ(target.reset_count, 1);
  world.RunFor(60s);
  EXPECT_EQ(target.reset_count, 1);
}

TEST_F(ScsiFilesystemTest, SecondRecovererLeavesASlotThatTheFirstHasFreed) {
  ScsiNode& victim = MountNode();
  ScsiNode& peer = MountNode();
  MountNode();
  ASSERT_THAT(victim.initiator.Run(victim.PublishFile("tile")), Succeeds());
  victim.initiator.process.Pause();
  // The target removes the key at once, and answers the first PREEMPT AND ABORT after 10 s.
  MockPath* preempting_path = nullptr;
  for (ScsiNode& node : nodes) {
    for (MockPath& path : node.initiator.host.paths) {
      path.should_hold = [&](const Request& request) {
        const bool is_first =
            preempting_path == nullptr && IsReserveOut(request, ReserveOutAction::kPreemptAndAbort);
        preempting_path = is_first ? &path : preempting_path;
        return is_first;
      };
    }
  }
  ASSERT_TRUE(world.RunUntil(
      [&] { return preempting_path != nullptr && !preempting_path->held_commands.empty(); }, 60s));
  auto held_commands = std::exchange(preempting_path->held_commands, {});
  Response response = target.Execute(*preempting_path, held_commands.front().request);
  world.RunFor(10s);
  held_commands.front().callback(std::move(response));
  world.RunFor(60s);
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("tile")), Succeeds());
  EXPECT_EQ(target.reset_count, 0);
}

TEST_F(ScsiFilesystemTest, MountsDespiteAMediumErrorInSectorZero) {
  MountNode();
  MockHost& host = target.AddHost(1);
  host.paths[0].intercept = [](const Request& request) {
    const bool is_refused = (request.cdb[0] == kReadOpcode || IsCompareAndWrite(request)) &&
                            IsZero(std::span(request.cdb).subspan(2, 8));
    return is_refused ? std::optional(MakeSense(0x3, 0x11, 0)) : std::nullopt;
  };
  ScsiNode& node = nodes.emplace_back(Open(host), "second");
  EXPECT_THAT(node.initiator.Run(node.filesystem.Mount()), Succeeds());
}

TEST_F(ScsiFilesystemTest, UnmountWithoutADrainResetsNoLun) {
  ScsiNode& node = MountNode();
  MockPath& path = node.initiator.host.paths[0];
  path.should_hold = IsCompareAndWrite;
  ASSERT_TRUE(world.RunUntil([&] { return !path.held_commands.empty(); }, 60s));
  DeletePath(path);
  target.Drop(path);
  world.RunFor(10s);
  RestorePath(path);
  world.RunFor(10s);
  ASSERT_THAT(node.initiator.Drain(), FailsWithCode(ENOTSUP));
  EXPECT_THAT(node.initiator.Run(node.filesystem.Unmount()), Succeeds());
  EXPECT_EQ(target.reset_count, 0);
}

TEST_F(ScsiFilesystemTest, CloneOfAMountedVolumeIsResetOnce) {
  for (int index = 0; index < 6; ++index) {
    MountNode();
  }
  // A clone has the slots of live nodes, and none of their registrations.
  for (ScsiNode& node : nodes) {
    std::ranges::for_each(node.initiator.host.paths, [](MockPath& path) { path.key = 0; });
    node.initiator.process.Crash();
  }
  MountNode();
  // This node joins after the takeovers, and before the reset.
  world.RunFor(25s);
  Initiator& victim = MountNode().initiator;
  ASSERT_EQ(target.reset_count, 0);
  world.RunFor(300s);
  EXPECT_EQ(target.reset_count, 1);

  // That reset proves nothing about a key that is removed later.
  ASSERT_THAT(victim.Register(7), Succeeds());
  victim.process.Crash();
  world.RunFor(60s);
  EXPECT_EQ(target.reset_count, 2);

  Initiator& tool = Open(1);
  EXPECT_THAT(tool.Run(ReleaseAllQuarantines(tool.process, tool.device)).value(),
              testing::AllOf(testing::SizeIs(7),
                             testing::Each(testing::Field(&RecoveredSlot::is_quarantined, false))));
  EXPECT_THAT(tool.Run(ReleaseAllQuarantines(tool.process, tool.device)), FailsWithCode(ENOENT));
}

TEST_F(ScsiFilesystemTest, HostMountsACloneOfItsMountedVolumeUnderTheSameName) {
  ScsiNode& node = MountNode();
  ASSERT_THAT(node.initiator.Run(node.PublishFile("tile")), Succeeds());
  const std::vector<uint64_t> keys = target.ListKeys();
  MockTarget clone(world);
  clone.designator_prefix = target.designator_prefix + 1;
  clone.store.sectors = target.store.sectors;
  MockHost& host = clone.AddHost(1);
  // The second mount finds the running process in a quarantined slot.
  for (int count = 0; count < 2; ++count) {
    SimulatedProcess& process = world.StartProcess(node.initiator.machine);
    ScsiDevice device(process, clone.CreateTransport(host, process), {});
    EXPECT_THAT(world.Run(process, device.Open()), Succeeds());
    Filesystem filesystem(process, device, process, "node-0");
    const absl::Cleanup end_process = [&] { process.Crash(); };
    ASSERT_THAT(world.Run(process, filesystem.Mount()), Succeeds());
    EXPECT_THAT(world.Run(process, filesystem.Lookup({}, node.GetEntry("tile"))), Succeeds());
    EXPECT_THAT(world.Run(process, filesystem.Unmount()), Succeeds());
  }
  EXPECT_EQ(target.ListKeys(), keys);
}

TEST_F(ScsiFilesystemTest, MountedHostReleasesAQuarantine) {
  MockHost& host = MountNode().initiator.host;
  Initiator& victim = MountNode().initiator;
  // A recovery that finds the key missing quarantines the slot.
  ASSERT_THAT(victim.Register(7), Succeeds());
  victim.process.Crash();
  world.RunFor(60s);
  Initiator& tool = Open(host);
  const auto slots = tool.Run(ReleaseQuarantine(tool.process, tool.device, "node-1"));
  ASSERT_THAT(slots, Succeeds());
  EXPECT_EQ(slots->at(0).quarantined_block_count, 0);
}

class ScsiCrashedHostTest : public ScsiFilesystemTest {
 protected:
  // Runs a tool on the host of a node that has crashed. `has_ended` is whether the host can tell.
  Status RunToolAfterCrash(ToolKind kind, bool has_ended,
                           const std::function<void(MockHost&)>& prepare_host) {
    MockHost& host = MountNode().initiator.host;
    const SectorNumber pool_sector =
        nodes.front().filesystem.GetSuperblock().GetPoolAddress(SlotIndex(0), 0).sector;
    nodes.clear();
    initiators.pop_back();
    Initiator& tool = Open(host);
    prepare_host(host);
    const auto drain_node = [&](ToolIdentity /*node*/) -> Task<bool> {
      const Status status = co_await tool.device.Drain();
      co_return has_ended&& status;
    };
    if (kind == ToolKind::kRepair) {
      // The repair frees the blocks of a damaged pool record, and so must fence its node.
      target.store.sectors.erase(pool_sector);
      return tool
          .Run(RepairVolume(tool.process, tool.device, {}, /*were_hosts_reset=*/false,
                            {.drain_ended_tool = drain_node}))
          .map([](const RepairReport& report) { EXPECT_TRUE(report.after.IsClean()); });
    }
    return tool.Run(FormatVolume(tool.process, tool.device, {.slot_count = 8, .force = true},
                                 {.drain_ended_tool = drain_node}));
  }
};

TEST_F(ScsiCrashedHostTest, MkfsFencesTheNodeWhoseKeyItReplaces) {
  EXPECT_THAT(RunToolAfterCrash(ToolKind::kMkfs, /*has_ended=*/true, [](MockHost&) {}), Succeeds());
}

TEST_F(ScsiCrashedHostTest, MkfsRefusesIfTheNodeMayRunOnACloneOfTheHost) {
  EXPECT_THAT(RunToolAfterCrash(ToolKind::kMkfs, /*has_ended=*/false, [](MockHost&) {}),
              FailsWithCode(EPERM));
}

TEST_F(ScsiCrashedHostTest, MkfsRefusesIfAnotherHostHasRemovedTheKey) {
  const auto remove_key = [](MockHost& host) {
    std::ranges::for_each(host.paths, [](MockPath& path) { path.key = 0; });
  };
  EXPECT_THAT(RunToolAfterCrash(ToolKind::kMkfs, /*has_ended=*/true, remove_key),
              FailsWithCode(EPERM));
}

TEST_F(ScsiCrashedHostTest, RepairFencesTheNodeWhoseKeyItReplaces) {
  EXPECT_THAT(RunToolAfterCrash(ToolKind::kRepair, /*has_ended=*/true, [](MockHost&) {}),
              Succeeds());
}

TEST_F(ScsiCrashedHostTest, RepairRefusesIfTheNodeMayRunOnACloneOfTheHost) {
  EXPECT_THAT(RunToolAfterCrash(ToolKind::kRepair, /*has_ended=*/false, [](MockHost&) {}),
              FailsWithCode(EPERM));
}

// One node, on a LUN without reservations that aborts the next `abort_count` large writes.
class ScsiAbortedWriteTest : public ScsiFixture {
 protected:
  void SetUp() override {
    target.store.Resize(uint64_t{256} << 20);
    MockHost& host = target.AddHost(1);
    host.paths[0].intercept = [this](const Request& request) -> std::optional<Response> {
      if (request.cdb[0] == kReserveInOpcode) {
        return MakeSense(0x5, 0x20, 0);
      }
      if (request.cdb[0] != kWriteOpcode || request.data_out->size() <= kBlockSize ||
          abort_count == 0) {
        return std::nullopt;
      }
      --abort_count;
      return MakeSense(0xB, 0, 0);
    };
    Initiator& initiator = Open(host);
    ASSERT_FALSE(initiator.device.HasReservations());
    ASSERT_THAT(initiator.Run(FormatVolume(initiator.process, initiator.device, {.slot_count = 2})),
                Succeeds());
    node = std::make_unique<ScsiNode>(initiator, "node");
    ASSERT_THAT(initiator.Run(node->filesystem.Mount()), Succeeds());
  }

  size_t abort_count = 0;
  std::unique_ptr<ScsiNode> node;
};

TEST_F(ScsiAbortedWriteTest, BlocksAreReused) {
  // These writes cover more than the volume.
  abort_count = 4000;
  const Result<FileHandle> handle = node->initiator.Run(node->WriteTemporaryFile("file"));
  ASSERT_THAT(handle, Succeeds());
  ASSERT_TRUE(world.RunUntil([&] { return abort_count == 0; }, 1h));
  EXPECT_THAT(node->initiator.Run(node->SyncAndRename(*handle, "file")), Succeeds());
  EXPECT_THAT(node->initiator.Run(node->VerifyFile("file")), Succeeds());
}

TEST_F(ScsiAbortedWriteTest, UnmountLeavesNoQuarantine) {
  Initiator& initiator = node->initiator;
  abort_count = 1;
  ASSERT_THAT(initiator.Run(node->PublishFile("file")), Succeeds());
  ASSERT_THAT(initiator.Run(node->filesystem.Unmount()), Succeeds());
  // FormatVolume refuses a volume with a quarantine.
  EXPECT_THAT(initiator.Run(FormatVolume(initiator.process, initiator.device,
                                         {.slot_count = 2, .force = true})),
              Succeeds());
}

struct SlowHost {
  size_t path_count;
  size_t standby_count;
  int64_t delay_seconds;
};

class ScsiSlowHostTest : public ScsiFilesystemTest, public testing::WithParamInterface<SlowHost> {
 protected:
  void CheckHostKeepsItsKey(Duration MockPath::* delay) {
    MockHost& host = MountNode(GetParam().path_count).initiator.host;
    MountNode();
    const std::vector<uint64_t> keys = target.ListKeys();
    for (size_t index = 0; index < host.paths.size(); ++index) {
      if (index >= GetParam().standby_count) {
        host.paths[index].*delay = std::chrono::seconds(GetParam().delay_seconds);
        continue;
      }
      host.paths[index].intercept = [](const Request& request) {
        return IsTransfer(request) ? std::optional(MakeSense(0x2, 0x04, 0x0B)) : std::nullopt;
      };
    }
    world.RunFor(300s);
    EXPECT_EQ(target.ListKeys(), keys);
  }
};

TEST_P(ScsiSlowHostTest, SlowWritesCauseNoTakeover) {
  CheckHostKeepsItsKey(&MockPath::write_delay);
}

TEST_P(ScsiSlowHostTest, SlowCommandsCauseNoTakeover) { CheckHostKeepsItsKey(&MockPath::latency); }

INSTANTIATE_TEST_SUITE_P(Paths, ScsiSlowHostTest,
                         testing::Values(SlowHost{3, 0, 4}, SlowHost{4, 0, 4}, SlowHost{4, 0, 5},
                                         SlowHost{4, 0, 10}, SlowHost{8, 0, 10}, SlowHost{2, 1, 10},
                                         SlowHost{4, 2, 10}),
                         [](const testing::TestParamInfo<SlowHost>& test) {
                           return fmt::format("Of{}With{}InStandbyAnd{}Seconds",
                                              test.param.path_count, test.param.standby_count,
                                              test.param.delay_seconds);
                         });

}  // namespace
}  // namespace diskbound::scsi
