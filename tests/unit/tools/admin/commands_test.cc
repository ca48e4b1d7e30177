// The commands as a user runs them, against a disk server with reservations.
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "support/program_paths.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "testing/disk_server/disk_server.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

using testing::HasSubstr;

class OperatorCommandsTest : public testing::Test {
 protected:
  CommandOutput Run(std::vector<std::string> arguments, int exit_code = 0) {
    arguments.insert(arguments.begin() + 1, server->GetLocation());
    CommandOutput output = RunDiskbound(std::move(arguments));
    EXPECT_THAT(output, ExitsWith(exit_code));
    return output;
  }
  nlohmann::json RunJson(std::vector<std::string> arguments, int exit_code = 0) {
    arguments.emplace_back("--json");
    return nlohmann::json::parse(Run(std::move(arguments), exit_code).standard_output);
  }

  std::unique_ptr<DiskServer> server =
      DiskServer::Start({.size = 64 << 20, .has_reservations = true}).value();
  SampleVolume sample;
};

TEST_F(OperatorCommandsTest, FormatsGrowsAndChecks) {
  const nlohmann::json created = RunJson({"mkfs", "--slots", "4", "--size", "32MiB"});
  EXPECT_THAT(Run({"mkfs", "--slots", "4"}, 1).standard_error, HasSubstr("--force"));
  const nlohmann::json status = RunJson({"status"});
  EXPECT_EQ(status["uuid"], created["uuid"]);
  EXPECT_EQ(status["free_bytes"], created["capacity_bytes"]);

  Run({"grow", "--size", "0"}, 1);
  const uint64_t capacity = RunJson({"grow"})["capacity_bytes"];
  EXPECT_EQ(capacity - created["capacity_bytes"].get<uint64_t>(), status["growable_bytes"]);
  EXPECT_EQ(RunJson({"fsck"})["free_block_count"], capacity / kBlockSize);
  EXPECT_NE(RunJson({"mkfs", "--slots", "4", "--force"})["uuid"], created["uuid"]);
}

TEST_F(OperatorCommandsTest, MkfsNamesNodesThatCannotBeFenced) {
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_THAT(Run({"mkfs", "--slots", "4", "--force"}, 1).standard_error,
              HasSubstr(R"("node" in slot 0, "node" in slot 1)"));
  Run({"mkfs", "--slots", "4", "--force", "--hosts-were-reset"});
}

TEST_F(OperatorCommandsTest, MkfsSetsTheNumberOfIncarnations) {
  Run({"mkfs", "--slots", "4", "--incarnations", "20000"});
  const nlohmann::json status = RunJson({"status"});
  EXPECT_EQ(status["remaining_incarnation_count"], 20000);
  EXPECT_EQ(status["is_low_on_incarnations"], false);
}

TEST_F(OperatorCommandsTest, LeadingZerosDoNotMakeANumberOctal) {
  Run({"mkfs", "--slots", "009", "--incarnations", "020000"});
  const nlohmann::json status = RunJson({"status"});
  EXPECT_EQ(status["slot_count"], 9);
  EXPECT_EQ(status["remaining_incarnation_count"], 20000);
}

TEST_F(OperatorCommandsTest, ExtractsFilesOnceNoIncarnationRemains) {
  sample.Edit<VolumeRecord>(Superblock::GetVolumeAddress(), [&](VolumeRecord& record) {
    record.next_incarnation = sample.superblock.GetEndIncarnation();
  });
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  const TemporaryDirectory directory;
  EXPECT_THAT(Run({"mount", directory.GetPath()}, 1).standard_error,
              testing::ContainsRegex("used all of its 63 incarnation numbers.*diskbound extract"));
  Run({"fsck"});

  const std::string output = directory.GetPath() / "all";
  EXPECT_EQ(RunJson({"extract", output})["name_count"], SampleVolume::kTileCount + 8);
  const Bytes expected = sample.ReadFile(sample.scene);
  EXPECT_EQ(ReadTextFile(output + "/files/scene"), std::string(expected.begin(), expected.end()));
  EXPECT_THAT(Run({"extract", output}, 8).standard_error, HasSubstr("File exists"));
  EXPECT_THAT(Run({"extract", directory.GetPath() / "part", "scene", "/typo"}, 4).standard_output,
              testing::StartsWith("\"/typo\": the path was not found\ncopied 2 names"));
}

TEST_F(OperatorCommandsTest, RejectsDeviceWithoutVolume) {
  for (const auto& [command, exit_code] : std::map<std::string, int>{
           {"fsck", 8}, {"scrub", 8}, {"status", 1}, {"top", 1}, {"metrics", 1}, {"grow", 1}}) {
    EXPECT_THAT(Run({command}, exit_code).standard_error, HasSubstr("no Diskbound volume"));
  }
  Run({"fsck", "--repair"}, 8);
  Run({"mkfs", "--slots", "4"});
}

TEST_F(OperatorCommandsTest, FsckHasStandardExitCodes) {
  sample.RemoveEntry(sample.inner, "file");
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_THAT(Run({"fsck"}, 4).standard_output, HasSubstr("leaked_inode: "));
  EXPECT_EQ(RunJson({"fsck", "--repair"}, 1)["repair"]["salvaged_paths"][0],
            fmt::format("/lost+found/{}", sample.file.block));
  EXPECT_THAT(Run({"fsck", "--repair", "--verify-data"}).standard_output, HasSubstr("is clean"));
  Run({"fsck", "--no-such-option"}, 16);
}

TEST_F(OperatorCommandsTest, FsckFailsAfterAnInterruptedRepair) {
  sample.Edit<VolumeRecord>(Superblock::GetVolumeAddress(),
                            [](VolumeRecord& record) { record.is_in_maintenance = true; });
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_THAT(Run({"fsck"}, 4).standard_output, testing::Not(HasSubstr("is clean")));
  Run({"fsck", "--repair"}, 1);
  Run({"fsck"});
}

TEST_F(OperatorCommandsTest, FailsIfTheReportCannotBeWritten) {
  // The report of fsck is longer than the buffer of standard output, and that of scrub is shorter.
  sample.FlipBit(sample.tiles.GetAddress(kRootBucketIndex).sector);
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  for (const auto& [command, exit_code] : {std::pair{"status", 1}, {"fsck", 8}, {"scrub", 8}}) {
    const std::vector<std::string> command_line = {
        "sh", "-c", R"("$@" >/dev/full)", "sh", kDiskboundPath, command, server->GetLocation()};
    const CommandOutput output = RunCommand(command_line, std::chrono::minutes(5)).value();
    EXPECT_THAT(output, ExitsWith(exit_code));
    EXPECT_THAT(output.standard_error, HasSubstr("No space left on device"));
  }
}

TEST_F(OperatorCommandsTest, RepairOfDamagedQuarantineNeedsConfirmation) {
  sample.FlipBit(sample.superblock.GetPoolAddress(SampleVolume::kQuarantinedSlot, 0).sector);
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_THAT(Run({"fsck", "--repair"}, 8).standard_error, HasSubstr(R"(: "node" in slot 1;)"));
  Run({"fsck", "--repair", "--hosts-were-reset"}, 1);
}

TEST_F(OperatorCommandsTest, NegatedConfirmationReleasesNoQuarantine) {
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  const std::string device = server->GetLocation();
  EXPECT_NE(
      RunDiskbound({"release-quarantine", device, "node", "--host-was-reset=false"}).exit_code, 0);
  EXPECT_GT(RunJson({"fsck"})["quarantined_block_count"], 0);
  Run({"release-quarantine", "node", "--host-was-reset"});
  EXPECT_EQ(RunJson({"fsck"})["quarantined_block_count"], 0);
}

TEST_F(OperatorCommandsTest, ReleaseOfQuarantinesNeedsEitherANameOrAll) {
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  const std::string device = server->GetLocation();
  EXPECT_THAT(RunDiskbound({"release-quarantine", device, "--host-was-reset"}).standard_error,
              HasSubstr("NODE_NAME or --all is required"));
  EXPECT_NE(RunDiskbound({"release-quarantine", device, "--all"}).exit_code, 0);
  EXPECT_NE(
      RunDiskbound({"release-quarantine", device, "node", "--all", "--host-was-reset"}).exit_code,
      0);
  EXPECT_GT(RunJson({"fsck"})["quarantined_block_count"], 0);
  EXPECT_EQ(RunJson({"release-quarantine", "--all", "--host-was-reset"})["slots"][0]["node_name"],
            "node");
  EXPECT_EQ(RunJson({"fsck"})["quarantined_block_count"], 0);
}

TEST_F(OperatorCommandsTest, ScrubNamesDamagedFile) {
  const InodeId file = sample.AddFile(sample.outer, "a\n\xff");
  sample.FlipBit(GetFirstSector(sample.GetInode(file).extents[0].block));
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_THAT(Run({"scrub"}, 4).standard_output, HasSubstr(R"(bad_checksum: "/outer/a\n\377")"));
  EXPECT_EQ(RunJson({"scrub"}, 4)["problems"][0]["path"], "/outer/a\n\uFFFD");
}

TEST_F(OperatorCommandsTest, ShowsNodesInEveryView) {
  ASSERT_THAT(sample.CopyTo(server->GetLocation()), Succeeds());
  EXPECT_EQ(RunJson({"status"})["nodes"][1]["state"], "quarantined");
  EXPECT_THAT(Run({"top", "--count", "2", "--interval", "1ms"}).standard_output,
              testing::ContainsRegex("silent.*silent"));
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "diskbound.prom";
  Run({"metrics", "--output", path});
  EXPECT_THAT(ReadTextFile(path).value(),
              testing::ContainsRegex("\ndiskbound_quarantined_slots[^ ]* 1\n"));
}

}  // namespace
}  // namespace diskbound
