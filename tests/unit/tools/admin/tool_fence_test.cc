// A tool is paused at each of its commands, and resumes after a successor has run.
#include "tools/admin/tool_fence.h"

#include "base/leaving_node.h"
#include "support/run_diskbound.h"
#include "testing/simulator/simulated_device.h"
#include "tools/admin/labels.h"
#include "tools/eviction/eviction.h"
#include "tools/fsck/repair.h"
#include "tools/grow/grow.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

Task<Status> RunToolOfKind(Runtime& runtime, BlockDevice& device, ToolKind kind,
                           bool were_hosts_reset = false, ToolProcess process = {}) {
  if (kind == ToolKind::kMkfs) {
    FormatOptions options = kSmallFormat;
    options.force = true;
    options.were_hosts_reset = were_hosts_reset;
    CO_RETURN_IF_ERROR(co_await FormatVolume(runtime, device, options, process));
  } else if (kind == ToolKind::kGrow) {
    CO_ASSIGN_OR_RETURN(const AdminVolume volume, co_await AdminVolume::Open(runtime, device));
    CO_RETURN_IF_ERROR(co_await GrowVolume(volume, std::nullopt, were_hosts_reset, process));
  } else if (kind == ToolKind::kEviction) {
    CO_RETURN_IF_ERROR(co_await ReleaseQuarantine(runtime, device, "node", std::nullopt, process));
  } else {
    CO_RETURN_IF_ERROR(co_await RepairVolume(runtime, device, {}, were_hosts_reset, process));
  }
  co_return Status();
}

// Returns a volume on which a tool of `kind` has work to do.
SectorStore CreateStoreForTool(ToolKind kind) {
  VolumeBuilder builder;
  if (kind == ToolKind::kRepair) {
    const InodeId directory = builder.AddDirectory(builder.root, "directory");
    builder.AddFile(directory, "file");
    builder.device.sectors.erase(directory.GetAddress(kRootBucketIndex).sector);
  } else if (kind == ToolKind::kEviction) {
    builder.AddNodeSlot(SlotIndex(1), SlotState::kRecovering);
    builder.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(1)), [](Slot& slot) {
      slot.reservation_key = 1;
      slot.is_quiescent = true;
    });
  }
  builder.device.sectors.erase(GetSecondCopySector(builder.superblock));
  SectorStore store(builder.device.GetSectorCount() * (kind == ToolKind::kGrow ? 2 : 1));
  for (const auto& [sector, bytes] : builder.device.sectors) {
    store.Write(sector, bytes);
  }
  return store;
}

const SectorStore& GetStoreForTool(ToolKind kind) {
  static std::map<ToolKind, SectorStore> stores;
  if (!stores.contains(kind)) {
    stores.emplace(kind, CreateStoreForTool(kind));
  }
  return stores.at(kind);
}

struct PausedToolScenario {
  PausedToolScenario(ToolKind kind, bool has_reservations)
      : lun(world, GetStoreForTool(kind),
            {.has_reservations = has_reservations, .command_timeout = std::chrono::hours(1)}) {
    // As after any mount, the LUN is reserved.
    SimulatedDevice node_device(lun, successor, "node");
    CHECK(!has_reservations || world.Run(successor, node_device.Register(3)));
    result = world.Start(process, RunToolOfKind(process, device, kind));
  }
  ~PausedToolScenario() { process.Crash(); }

  // Holds the tool's commands from the first for which `is_selected` holds. Returns false if the
  // tool has finished without one.
  bool PauseAt(std::function<bool(const LunCommand&)> is_selected) {
    lun.SetInterceptor([=, this](const LunCommand& command, CommandPlan& plan) {
      if (command.process == &process) {
        plan.is_held = is_holding = is_holding || is_selected(command);
      }
    });
    CHECK(
        world.RunUntil([&] { return is_holding || result->has_value(); }, std::chrono::minutes(1)));
    process.Pause();
    return is_holding;
  }

  bool PauseAtFirstWriteOfAnEmptyDataSector() {
    return PauseAt([](const LunCommand& command) {
      return command.kind == Command::Kind::kCompareAndWrite && IsZero(command.expected) &&
             GetByteOffset(command.sector) >= 1 << 20;
    });
  }

  Status RunSuccessor(ToolKind kind, bool were_hosts_reset = false, ToolProcess description = {}) {
    return world.Run(successor, RetryWhileNodeLeaves(successor, [&] {
                       return RunToolOfKind(successor, successor_device, kind, were_hosts_reset,
                                            description);
                     }));
  }

  // Returns the sectors outside the tool table that the tool changes from now on.
  std::vector<SectorNumber> ResumeTool() {
    std::vector<SectorNumber> sectors;
    lun.SetInterceptor(nullptr);
    lun.SetWriteObserver([&](const LunCommand&, SectorNumber sector, std::span<const uint8_t>) {
      sectors.push_back(sector);
    });
    lun.ReleaseHeldCommands();
    process.Resume();
    world.RunFor(std::chrono::minutes(1));
    lun.SetWriteObserver(nullptr);
    std::erase(sectors, kToolTableSector);
    return sectors;
  }

  World world{1};
  SimulatedLun lun;
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice device{lun, process, "paused"};
  SimulatedProcess& successor = world.StartProcess(world.AddMachine());
  SimulatedDevice successor_device{lun, successor, "successor"};
  std::shared_ptr<std::optional<Status>> result;
  bool is_holding = false;
};

// The parameter says whether the LUN has reservations.
class PausedToolTest : public testing::TestWithParam<bool> {
 protected:
  static void ExpectNoLateWrite(ToolKind paused_kind, ToolKind successor_kind) {
    int refusal_count = 0;
    int success_count = 0;
    for (uint64_t command_id = 2;; ++command_id) {
      SCOPED_TRACE(command_id);
      PausedToolScenario scenario(paused_kind, GetParam());
      bool has_sent_write = false;
      uint64_t command_count = 0;
      if (!scenario.PauseAt([&](const LunCommand& command) {
            has_sent_write = has_sent_write || command.kind != Command::Kind::kRead;
            return ++command_count == command_id;
          })) {
        break;
      }
      // A repair that has only read so far may as well have started after the other.
      if (successor_kind == ToolKind::kRepair && !has_sent_write) {
        continue;
      }
      scenario.world.RunFor(std::chrono::seconds(1));
      const Status status = scenario.RunSuccessor(successor_kind);
      if (HasErrorCode(status, EPERM)) {
        ++refusal_count;
        continue;
      }
      ++success_count;
      ASSERT_THAT(status, Succeeds());
      std::vector<SectorNumber> sectors = scenario.ResumeTool();
      if (successor_kind == ToolKind::kRepair) {
        // A repair that has released the volume has no successor, and may update the backup.
        const Sector image = scenario.lun.GetStore().ReadSector(kSuperblockSector);
        std::erase(sectors, DecodeSuperblock(image).value().GetVolumeBackupAddress().sector);
      }
      ASSERT_THAT(sectors, testing::IsEmpty());
    }
    EXPECT_GT(success_count, 0);
    EXPECT_EQ(refusal_count == 0, GetParam());
  }
};

TEST_P(PausedToolTest, GrowWritesNothingAfterMkfs) {
  ExpectNoLateWrite(ToolKind::kGrow, ToolKind::kMkfs);
}

TEST_P(PausedToolTest, LabelsAreNotWrittenAfterMkfs) {
  ExpectNoLateWrite(ToolKind::kLabels, ToolKind::kMkfs);
}

TEST_P(PausedToolTest, EvictionWritesNothingAfterMkfs) {
  ExpectNoLateWrite(ToolKind::kEviction, ToolKind::kMkfs);
}

TEST_P(PausedToolTest, MkfsWritesNothingAfterMkfs) {
  ExpectNoLateWrite(ToolKind::kMkfs, ToolKind::kMkfs);
}

TEST_P(PausedToolTest, RepairWritesNothingAfterMkfs) {
  ExpectNoLateWrite(ToolKind::kRepair, ToolKind::kMkfs);
}

TEST_P(PausedToolTest, RepairWritesNothingAfterRepair) {
  ExpectNoLateWrite(ToolKind::kRepair, ToolKind::kRepair);
}

INSTANTIATE_TEST_SUITE_P(Reservations, PausedToolTest, testing::Bool());

TEST(ToolFenceTest, RepairFollowsAnEndedRepairAfterADrainOrAReset) {
  for (const bool were_hosts_reset : {false, true}) {
    PausedToolScenario scenario(ToolKind::kRepair, /*has_reservations=*/false);
    ASSERT_TRUE(scenario.PauseAtFirstWriteOfAnEmptyDataSector());
    scenario.process.Crash();
    bool is_drained = false;
    const ToolProcess process = {
        .drain_ended_tool = [&](ToolIdentity) -> Task<bool> { co_return is_drained; }};
    EXPECT_TRUE(HasErrorCode(scenario.RunSuccessor(ToolKind::kRepair, false, process), EPERM));
    is_drained = !were_hosts_reset;
    EXPECT_THAT(scenario.RunSuccessor(ToolKind::kRepair, were_hosts_reset, process), Succeeds());
    EXPECT_THAT(scenario.RunSuccessor(ToolKind::kMkfs), Succeeds());
  }
}

TEST(ToolFenceTest, RepairWithAnUnansweredWriteAdmitsNodesOnlyAfterADrain) {
  for (const bool supports_drain : {false, true}) {
    PausedToolScenario scenario(ToolKind::kRepair, /*has_reservations=*/false);
    scenario.lun.GetOptions().supports_drain = supports_drain;
    scenario.lun.GetOptions().command_timeout = std::chrono::seconds(1);
    ASSERT_TRUE(scenario.PauseAtFirstWriteOfAnEmptyDataSector());
    scenario.lun.SetInterceptor(nullptr);
    scenario.process.Resume();
    scenario.world.RunFor(std::chrono::minutes(1));
    EXPECT_EQ(scenario.result->value().has_value(), supports_drain);
    const Result<CheckReport> report = scenario.world.Run(
        scenario.successor, CheckVolume(scenario.successor, scenario.successor_device));
    EXPECT_EQ(report.value().is_in_maintenance, !supports_drain);
    EXPECT_EQ(HasErrorCode(scenario.RunSuccessor(ToolKind::kMkfs), EPERM), !supports_drain);
  }
}

TEST(ToolFenceTest, MkfsYieldsToAToolThatIsListedDuringItsStart) {
  VolumeBuilder builder;
  ASSERT_THAT(builder.runtime.Run(UpdateToolTable(
                  builder.volume,
                  [](ToolTable& table) { table.AddEntry({.id = 1, .kind = ToolKind::kGrow}); })),
              Succeeds());
  const Sector listed = std::exchange(builder.device.sectors[kToolTableSector], {});
  builder.device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
    if (command.kind == Command::Kind::kCompareAndWrite && IsZero(command.expected)) {
      builder.device.sectors[kToolTableSector] = listed;
    }
    return std::nullopt;
  };
  EXPECT_TRUE(
      HasErrorCode(builder.runtime.Run(RunToolOfKind(builder.runtime, builder.device,
                                                     ToolKind::kMkfs, /*were_hosts_reset=*/true)),
                   EBUSY));
}

TEST(ToolFenceTest, FullTableKeepsAnEntryOfEachKind) {
  VolumeBuilder builder;
  const std::string name(ToolIdentity::kMaxNameSize, 'n');
  ToolTable table;
  for (uint64_t index = 0; index < 100; ++index) {
    const ToolEntry entry = {.id = index * 100,
                             .kind = index < 6 ? static_cast<ToolKind>(index) : ToolKind::kGrow,
                             .identity = {.initiator_name = name, .host_name = name}};
    table = builder.runtime
                .Run(UpdateToolTable(builder.volume,
                                     [&](ToolTable& current) { current.AddEntry(entry); }))
                .value();
    EXPECT_EQ(table.entries.back().id, entry.id);
  }
  for (int kind = 0; kind < 6; ++kind) {
    EXPECT_GT(std::ranges::count(table.entries, static_cast<ToolKind>(kind), &ToolEntry::kind), 0);
  }
}

TEST(ToolFenceTest, OnlyMkfsAndRepairNeedAConfirmationIfTheTableIsUnreadable) {
  VolumeBuilder builder;
  builder.device.intercept = [](const Command& command) {
    return command.sector == kToolTableSector ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  const auto run_tool = [&](ToolKind kind, bool were_hosts_reset) {
    return builder.runtime.Run(
        RunToolOfKind(builder.runtime, builder.device, kind, were_hosts_reset));
  };
  EXPECT_THAT(run_tool(ToolKind::kGrow, false), Succeeds());
  builder.FlipBit(kSuperblockCopySector);
  for (const ToolKind kind : {ToolKind::kRepair, ToolKind::kMkfs}) {
    EXPECT_TRUE(HasErrorCode(run_tool(kind, false), EIO));
    EXPECT_THAT(run_tool(kind, true), Succeeds());
  }
}

TEST(TrailingSignatureTest, MkfsErasesABackupPartitionTable) {
  VolumeBuilder builder;
  const SectorNumber last_sector = builder.device.GetEndSector() - 1;
  builder.device.sectors[last_sector] = {'E', 'F', 'I', ' ', 'P', 'A', 'R', 'T'};
  ASSERT_THAT(builder.runtime.Run(RunToolOfKind(builder.runtime, builder.device, ToolKind::kMkfs)),
              Succeeds());
  EXPECT_TRUE(IsZero(builder.device.GetSector(last_sector)));
}

}  // namespace
}  // namespace diskbound
