// Answers that describe the LUN, or an earlier command, rather than the sectors of their command.
#include <gtest/gtest-spi.h>

#include "device/command_parts.h"
#include "tools/admin/deferred_errors.h"
#include "tools/admin/metrics.h"
#include "tools/admin/status_format.h"
#include "tools/fsck/repair.h"
#include "unit/device/scsi/filesystem_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

struct LunState {
  const char* name;
  Response response;
  bool refuses_reads = false;
};

void PrintTo(const LunState& state, std::ostream* output) { *output << state.name; }

void SetLunState(MockHost& host, std::optional<LunState> state) {
  for (MockPath& path : host.paths) {
    path.intercept = [state](const Request& request) {
      return state && IsTransfer(request) && (request.IsWrite() || state->refuses_reads)
                 ? std::optional(state->response)
                 : std::nullopt;
    };
  }
}

class ScsiLunStateTest : public ScsiFilesystemTest, public testing::WithParamInterface<LunState> {
 protected:
  ScsiNode& node = MountNode();
  ScsiNode& peer = MountNode();
  const FileHandle handle = node.initiator.Run(node.WriteTemporaryFile("file")).value();

  void SetState(const std::optional<LunState>& state) {
    SetLunState(node.initiator.host, state);
    SetLunState(peer.initiator.host, state);
  }
};

TEST_P(ScsiLunStateTest, TenSecondsFailNoCall) {
  SetState(GetParam());
  const auto status = world.Start(node.initiator.process, node.SyncAndRename(handle, "file"));
  world.RunFor(10s);
  SetState(std::nullopt);
  world.RunFor(1s);
  EXPECT_THAT(status->value_or(MakeError(EINPROGRESS)), Succeeds());
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("file")), Succeeds());
}

TEST_P(ScsiLunStateTest, OpenFileKeepsItsWritesForTenMinutes) {
  const std::vector<uint64_t> keys = target.ListKeys();
  SetState(GetParam());
  world.RunFor(10min);
  SetState(std::nullopt);
  EXPECT_THAT(node.initiator.Run(node.SyncAndRename(handle, "file")), Succeeds());
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("file")), Succeeds());
  EXPECT_EQ(target.ListKeys(), keys);
}

INSTANTIATE_TEST_SUITE_P(
    Senses, ScsiLunStateTest,
    testing::Values(LunState{"WriteProtected", MakeSense(0x7, 0x27, 0x00)},
                    LunState{"SoftwareWriteProtected", MakeSense(0x7, 0x27, 0x02)},
                    LunState{"AccessNotAuthorized", MakeSense(0x7, 0x74, 0x71), true},
                    LunState{"AccessDenied", MakeSense(0x5, 0x20, 0x02), true},
                    LunState{"InvalidOpcode", MakeSense(0x5, 0x20, 0x00)},
                    LunState{"InternalTargetFailure", MakeSense(0x4, 0x44, 0x00), true},
                    LunState{"InternalTargetFailureOfWrites", MakeSense(0x4, 0x44, 0x00)},
                    LunState{"LogicalUnitFailure", MakeSense(0x4, 0x3E, 0x01), true},
                    LunState{"MediumFormatCorrupted", MakeSense(0x3, 0x31, 0x00), true},
                    LunState{"GuardCheckFailed", MakeSense(0xB, 0x10, 0x01), true},
                    LunState{"HostDeniesAccess", {.system_error = EPERM}, true}),
    testing::PrintToStringParamName());

// Answers the commands that include `sector` with `response`, by default INTERNAL TARGET FAILURE.
void RejectSector(MockHost& host, SectorNumber sector,
                  const Response& response = MakeSense(0x4, 0x44, 0x00)) {
  for (MockPath& path : host.paths) {
    path.intercept = [sector, response](const Request& request) {
      const bool is_included =
          sector.GetValue() - LoadBigEndian(request.cdb, 2, 8) < LoadBigEndian(request.cdb, 10, 4);
      return IsTransfer(request) && is_included ? std::optional(response) : std::nullopt;
    };
  }
}

using ScsiSectorErrorTest = ScsiFilesystemTest;

TEST_F(ScsiSectorErrorTest, BisectionFindsTheSectorAfterOneTimeout) {
  Initiator& tool = Open(2);
  RejectSector(tool.host, SectorNumber(1077));
  Bytes buffer(256 * kSectorSize);
  const auto read = [&](SectorNumber sector, std::span<uint8_t> part) -> Task<Status> {
    const IoStatus status = co_await tool.device.Read(sector, part);
    co_return status == IoStatus::kOk
        ? Status()
        : MakeError(status == IoStatus::kFailed ? ErrorKind::kMediumError
                                                : ErrorKind::kUnavailable);
  };
  const Instant start = world.Now();
  const auto sectors =
      tool.Run(ReadWithBisection(SectorNumber(1000), buffer, BisectionOrder::kConcurrent, read));
  ASSERT_THAT(sectors, Succeeds());
  EXPECT_THAT(*sectors, testing::ElementsAre(SectorNumber(1077)));
  EXPECT_LT(world.Now() - start, kCommandTimeout + 1s);

  // A failure of the whole LUN is still no damage.
  SetLunState(tool.host, LunState{"", MakeSense(0x4, 0x44, 0x00), true});
  EXPECT_EQ(tool.Run(tool.device.Read(SectorNumber(1000), buffer)), IoStatus::kUnknown);
}

TEST_F(ScsiSectorErrorTest, TenSecondsOfRejectionsOfOneSectorFailNoRead) {
  Initiator& tool = Open(2);
  RejectSector(tool.host, SectorNumber(1077));
  Sector contents{};
  const auto status = world.Start(tool.process, tool.device.Read(SectorNumber(1077), contents));
  world.RunFor(10s);
  SetLunState(tool.host, std::nullopt);
  world.RunFor(1s);
  EXPECT_EQ(*status, IoStatus::kOk);
}

TEST_F(ScsiSectorErrorTest, LastingProtectionErrorIsDamage) {
  Initiator& tool = Open(2);
  Sector contents{};
  for (const uint8_t qualifier : {1, 2, 3}) {
    const SectorNumber sector(1077 + qualifier);
    RejectSector(tool.host, sector, MakeSense(0xB, 0x10, qualifier));
    EXPECT_EQ(tool.Run(tool.device.Read(sector, contents)), IoStatus::kFailed);
  }
}

TEST_F(ScsiSectorErrorTest, ProtectionErrorOfTheJournalEndsTheCall) {
  ScsiNode& node = MountNode();
  const Superblock& superblock = node.filesystem.GetSuperblock();
  RejectSector(node.initiator.host, superblock.GetJournalAddress(Incarnation(1)).sector,
               MakeSense(0xB, 0x10, 0x01));
  const auto refused = world.Start(node.initiator.process, node.PublishFile("refused"));
  world.RunFor(10min);
  ASSERT_TRUE(refused->has_value());
  EXPECT_FALSE(refused->value());
  SetLunState(node.initiator.host, std::nullopt);
  world.RunFor(2min);
  EXPECT_THAT(node.initiator.Run(node.PublishFile("tile")), Succeeds());
}

TEST_F(ScsiSectorErrorTest, NodeMountsDespiteAFreeSlot) {
  ScsiNode& peer = MountNode();
  ScsiNode& node = nodes.emplace_back(Open(4), "second");
  RejectSector(node.initiator.host,
               peer.filesystem.GetSuperblock().GetSlotAddress(SlotIndex(6)).sector);
  const auto status = world.Start(node.initiator.process, node.filesystem.Mount());
  world.RunFor(20s);
  ASSERT_THAT(status->value_or(MakeError(EINPROGRESS)), Succeeds());
  EXPECT_THAT(node.initiator.Run(node.PublishFile("tile")), Succeeds());
}

TEST_F(ScsiSectorErrorTest, NodeKeepsItsWritesDespiteItsOwnSlot) {
  ScsiNode& node = MountNode();
  ScsiNode& peer = MountNode();
  const FileHandle handle = node.initiator.Run(node.WriteTemporaryFile("file")).value();
  for (const ScsiNode& affected : nodes) {
    RejectSector(affected.initiator.host,
                 node.filesystem.GetSuperblock().GetSlotAddress(SlotIndex(0)).sector);
  }
  world.RunFor(2min);
  const auto status = world.Start(node.initiator.process, node.SyncAndRename(handle, "file"));
  world.RunFor(20s);
  ASSERT_THAT(status->value_or(MakeError(EINPROGRESS)), Succeeds());
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("file")), Succeeds());
}

TEST_F(ScsiFilesystemTest, LastingWriteProtectionFailsChangesAndAllowsReads) {
  ScsiNode& node = MountNode();
  ASSERT_THAT(node.initiator.Run(node.PublishFile("before")), Succeeds());
  SetLunState(node.initiator.host, LunState{"", MakeSense(0x7, 0x27, 0x00)});
  EXPECT_THAT(node.initiator.Run(node.PublishFile("refused")), FailsWithCode(ENOSPC));
  const Instant start = world.Now();
  EXPECT_THAT(node.initiator.Run(node.VerifyFile("before")), Succeeds());
  EXPECT_LT(world.Now() - start, 1s);
  SetLunState(node.initiator.host, std::nullopt);
  EXPECT_THAT(node.initiator.Run(node.PublishFile("after")), Succeeds());
}

TEST_F(ScsiFilesystemTest, DeferredErrorsAreCountedInStatusAndMetrics) {
  ScsiNode& node = MountNode(1);
  int error_count = 0;
  node.initiator.host.paths[0].intercept = [&](const Request& request) -> std::optional<Response> {
    if (!IsTransfer(request) || error_count == 3) {
      return std::nullopt;
    }
    ++error_count;
    return Response{.status = 0x02, .sense = {0x73, 0x3, 0x0C, 0}};
  };
  world.RunFor(4s);
  Initiator& tool = Open(1);
  const AdminVolume volume = {tool.process, tool.device, node.filesystem.GetSuperblock()};
  StatusMonitor monitor(volume);
  const VolumeStatus status = tool.Run(monitor.Poll()).value();
  EXPECT_THAT(FormatStatus(status), testing::ContainsRegex("lost writes .*node-0.*: 3;"));
  EXPECT_THAT(FormatMetrics(status), testing::ContainsRegex("deferred_errors_total[^ ]* 3\n"));
}

// A deferred error belongs to an earlier command, and the LUN has not executed the current one.
TEST_F(ScsiFilesystemTest, EachWriteOfASyncIsRepeatedAfterADeferredError) {
  ScsiNode& node = MountNode(1);
  const FileHandle handle = node.initiator.Run(node.WriteTemporaryFile("file")).value();
  std::set<decltype(Request::cdb)> failed_commands;
  node.initiator.host.paths[0].intercept = [&](const Request& request) {
    // A plain write is repeated in other blocks, so only the first one fails.
    constexpr uint8_t kCompareAndWrite = 0x89;
    const auto key = request.cdb[0] == kCompareAndWrite ? request.cdb : decltype(request.cdb)();
    return IsTransfer(request) && request.IsWrite() && failed_commands.insert(key).second
               ? std::optional(Response{.status = 0x02, .sense = {0x73, 0x3, 0x0C, 0}})
               : std::nullopt;
  };
  EXPECT_THAT(node.initiator.Run(node.filesystem.Sync(handle)), Succeeds());
  // The data, an intent and the commit.
  EXPECT_GE(failed_commands.size(), 3);
  node.initiator.process.Crash();
  ScsiNode& peer = MountNode(1);
  world.RunFor(2 * peer.filesystem.GetSuperblock().lease_period);
  EXPECT_THAT(peer.initiator.Run(peer.VerifyFile("file.tmp")), Succeeds());
}

// Bug 1509. The lost write may have been a bitmap's, whose blocks would then be allocated again.
class ScsiDeferredErrorTest : public ScsiFilesystemTest {
 protected:
  // The next transfer of `node_` receives the report.
  void QueueReport() {
    node_.initiator.host.paths[0].intercept = [this](const Request& request) {
      return IsTransfer(request) && !std::exchange(is_reported_, true)
                 ? std::optional(Response{.status = 0x02, .sense = {0x73, 0x3, 0x0C, 0}})
                 : std::nullopt;
    };
  }
  void ReportLostWrite() {
    QueueReport();
    world.RunFor(3s);
    ASSERT_TRUE(is_reported_);
  }

  ScsiNode& node_ = MountNode(1);
  ScsiNode& peer_ = MountNode(1);
  bool is_reported_ = false;
};

TEST_F(ScsiDeferredErrorTest, AllNodesRefuseChangesUntilARepair) {
  ASSERT_THAT(node_.initiator.Run(node_.PublishFile("old")), Succeeds());
  ReportLostWrite();
  const auto expect_refusal_and_unmount = [](ScsiNode& node) {
    EXPECT_THAT(node.initiator.Run(node.PublishFile("new")), FailsWithCode(EROFS));
    EXPECT_THAT(node.initiator.Run(node.VerifyFile("old")), Succeeds());
    EXPECT_THAT(node.initiator.Run(node.filesystem.Unmount()), Succeeds());
  };
  expect_refusal_and_unmount(node_);
  expect_refusal_and_unmount(peer_);
  // The first of these takes the slot that has the report.
  expect_refusal_and_unmount(MountNode(1));
  expect_refusal_and_unmount(MountNode(1));
  Initiator& tool = Open(1);
  const Result<RepairReport> report =
      tool.Run(RepairVolume(tool.process, tool.device, {}, /*were_hosts_reset=*/false));
  ASSERT_THAT(report, Succeeds());
  EXPECT_THAT(report->before.problems,
              testing::ElementsAre(testing::Field(&Problem::type, ProblemType::kLostWrite)));
  ScsiNode& repaired = MountNode(1);
  EXPECT_THAT(repaired.initiator.Run(repaired.PublishFile("new")), Succeeds());
}

TEST_F(ScsiDeferredErrorTest, ReportDuringAnUnmountStopsThePeer) {
  QueueReport();
  ASSERT_THAT(node_.initiator.Run(node_.filesystem.Unmount()), Succeeds());
  ASSERT_TRUE(is_reported_);
  world.RunFor(3s);
  EXPECT_THAT(peer_.initiator.Run(peer_.PublishFile("new")), FailsWithCode(EROFS));
}

TEST_F(ScsiDeferredErrorTest, ReportIsStoredBeforeTheNextRegularHeartbeat) {
  const Duration interval = node_.filesystem.GetSuperblock().GetHeartbeatInterval();
  world.RunFor(interval / 4);
  QueueReport();
  std::ignore = node_.initiator.Run(node_.PublishFile("old"));
  ASSERT_TRUE(is_reported_);
  world.RunFor(interval / 4);
  node_.initiator.process.Crash();
  world.RunFor(3s);
  EXPECT_THAT(peer_.initiator.Run(peer_.PublishFile("new")), FailsWithCode(EROFS));
}

TEST_F(ScsiDeferredErrorTest, OpenBugCrashDirectlyAfterTheReportStopsNoPeer) {
  QueueReport();
  ASSERT_TRUE(world.RunUntil([this] { return is_reported_; }, 3s));
  node_.initiator.process.Crash();
  world.RunFor(3s);
  const bool is_published = peer_.initiator.Run(peer_.PublishFile("new")).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_published), "is_published");
}

TEST_F(ScsiDeferredErrorTest, ReportToAToolStopsTheNodes) {
  // A tool on the host of `node_` shares its registration.
  Initiator& host = node_.initiator;
  ASSERT_THAT(host.Run(StoreDeferredErrorCount(host.process, host.device, 1)), Succeeds());
  world.RunFor(3s);
  EXPECT_THAT(node_.initiator.Run(node_.PublishFile("new")), FailsWithCode(EROFS));
  EXPECT_THAT(peer_.initiator.Run(peer_.PublishFile("new")), FailsWithCode(EROFS));
}

TEST_F(ScsiDeferredErrorTest, OpenFileGetsNoBlockFromTheBitmaps) {
  const FileHandle handle = peer_.initiator.Run(peer_.WriteTemporaryFile("file")).value();
  ReportLostWrite();
  const Bytes data(1 << 20, 1);
  Status status;
  for (uint64_t index = 1; status && index < 300; ++index) {
    status = peer_.initiator.Run(peer_.filesystem.Write({}, handle, index * data.size(), data))
                 .map([](const auto&...) {});
  }
  EXPECT_THAT(status, FailsWithCode(EROFS));
  EXPECT_THAT(peer_.initiator.Run(peer_.filesystem.Sync(handle)), Succeeds());
  EXPECT_THAT(node_.initiator.Run(node_.VerifyFile("file.tmp")), Succeeds());
}

TEST_F(ScsiFilesystemTest, AddedDesignatorStopsNoPath) {
  ScsiNode& node = MountNode();
  for (const uint8_t type : {0x02, 0x03}) {
    for (MockPath& path : node.initiator.host.paths) {
      path.intercept = [&, type](const Request& request) {
        Response response = target.Execute(path, request);
        if (IsInquiry(request) && request.cdb[2] == 0x83) {
          response.data_in.insert(response.data_in.end(), {1, type, 0, 1, 0xEE});
          response.data_in[3] += 5;
        }
        return response;
      };
    }
    const auto status = world.Start(node.initiator.process, node.PublishFile(std::to_string(type)));
    world.RunFor(10s);
    EXPECT_THAT(status->value_or(MakeError(EINPROGRESS)), Succeeds());
  }
}

}  // namespace
}  // namespace diskbound::scsi
