// Injects each kind of damage between writing and verifying, and expects the run to fail.

#include <fstream>
#include <nlohmann/json.hpp>

#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "testing/load_generator/write_load.h"

namespace diskbound::bench {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kBlockSize = 4096;
constexpr size_t kFileSize = 4 * kBlockSize;

std::string ReadBlock(const fs::path& path, size_t index) {
  std::string block(kBlockSize, 0);
  std::ifstream(path).seekg(index * kBlockSize).read(block.data(), block.size());
  return block;
}

void Overwrite(const fs::path& path, size_t offset, const std::string& bytes) {
  std::fstream(path).seekp(offset).write(bytes.data(), bytes.size());
}

class VerificationTest : public testing::Test {
 protected:
  void SetUp() override {
    benchmark_ = Benchmark::Create({.mount_points = {directory_.GetPath(), directory_.GetPath()},
                                    .threads_per_node = 1,
                                    .is_quiet = true})
                     .value();
    files_.emplace(*benchmark_, FileSetOptions{.name = "tiles",
                                               .mean_size = kFileSize,
                                               .is_size_fixed = true,
                                               .request_size = kBlockSize});
    Phase phase(*benchmark_, "write");
    AddWriteLoad(phase, *files_, {.file_count = 10}, {});
    phase.Run(report_);
  }

  [[nodiscard]] fs::path GetPath(uint64_t number) const {
    return benchmark_->GetMount(0).GetPath() / files_->GetPath({.number = number});
  }

  // Returns the failures, as one string.
  std::string Verify() {
    files_->VerifyAll(report_);
    benchmark_->AppendVerificationResult(report_);
    EXPECT_EQ(report_["passed"], report_["failures"].empty());
    return report_["failures"].dump();
  }

  TemporaryDirectory directory_;
  std::unique_ptr<Benchmark> benchmark_;
  std::optional<FileSet> files_;
  Json report_;
};

TEST_F(VerificationTest, PassesAndReadsEveryByteOfIntactFiles) {
  EXPECT_EQ(Verify(), "[]");
  EXPECT_EQ(report_["phases"]["read_tiles"]["tiles"]["bytes"], 10 * kFileSize);
}

TEST_F(VerificationTest, DetectsFlippedBit) {
  Overwrite(GetPath(3), kFileSize - 1, {static_cast<char>(ReadBlock(GetPath(3), 3).back() ^ 1)});
  EXPECT_THAT(Verify(), HasSubstr("3.tif has a wrong byte at offset 16383"));
}

TEST_F(VerificationTest, DetectsZeroedBlock) {
  Overwrite(GetPath(3), kBlockSize, std::string(kBlockSize, 0));
  EXPECT_THAT(Verify(), HasSubstr("3.tif has a wrong byte"));
}

TEST_F(VerificationTest, DetectsBlockFromOtherOffset) {
  Overwrite(GetPath(3), kBlockSize, ReadBlock(GetPath(3), 2));
  EXPECT_THAT(Verify(), HasSubstr("3.tif has a wrong byte"));
}

TEST_F(VerificationTest, DetectsBlockFromOtherFile) {
  Overwrite(GetPath(3), kBlockSize, ReadBlock(GetPath(4), 1));
  EXPECT_THAT(Verify(), HasSubstr("3.tif has a wrong byte"));
}

TEST_F(VerificationTest, DetectsWrongSizes) {
  fs::resize_file(GetPath(3), kFileSize - 1);
  fs::resize_file(GetPath(4), kFileSize + 1);
  EXPECT_THAT(Verify(),
              testing::AllOf(HasSubstr("3.tif is shorter"), HasSubstr("4.tif is longer")));
}

TEST_F(VerificationTest, DetectsLostFile) {
  fs::remove(GetPath(3));
  EXPECT_THAT(Verify(), testing::AllOf(HasSubstr("is lost"),
                                       HasSubstr("3.tif is missing from its directory")));
}

TEST_F(VerificationTest, DetectsSurvivingTemporaryName) {
  fs::create_hard_link(GetPath(3), GetPath(3).concat(".tmp"));
  EXPECT_THAT(Verify(), HasSubstr("3.tif.tmp is listed but should not exist"));
}

TEST_F(VerificationTest, DetectsDamageBeforeDeletionAndKeepsFile) {
  const FileRecord file = files_->GetFiles().TakeRandom(0).value();
  Overwrite(GetPath(file.number), 0, "damaged!");
  OperationLog log(2);
  files_->Delete(file, log);
  EXPECT_TRUE(fs::exists(GetPath(file.number)));
  EXPECT_THAT(Verify(), HasSubstr("has a wrong byte"));
}

TEST_F(VerificationTest, DetectsResurrectedFile) {
  const FileRecord file = files_->GetFiles().TakeRandom(0).value();
  fs::copy_file(GetPath(file.number), directory_.GetPath() / "copy");
  OperationLog log(2);
  ASSERT_TRUE(files_->Delete(file, log));
  fs::rename(directory_.GetPath() / "copy", GetPath(file.number));
  EXPECT_THAT(Verify(), HasSubstr("is listed but should not exist"));
}

TEST_F(VerificationTest, ToleratesErrorsOfVictimOnly) {
  benchmark_->ExpectFaults();
  const Instant now = GetTime();
  benchmark_->AddFault({.node_index = 1, .start = now, .end = now, .recovery_end = now + 1h});
  benchmark_->ReportError(1, now, {EIO, "victim's error"});
  benchmark_->ReportError(0, now, {EIO, "survivor's error"});
  EXPECT_EQ(Verify(), R"(["error on a node without a fault: survivor's error"])");
}

TEST_F(VerificationTest, ToleratesErrorsOfEveryNodeDuringOutageOnly) {
  benchmark_->ExpectFaults();
  const Instant now = GetTime();
  benchmark_->AddFault({.is_outage = true, .start = now, .end = now, .recovery_end = now});
  benchmark_->ReportError(0, now, {EIO, "error during the outage"});
  benchmark_->ReportError(1, now, {EIO, "error during the outage"});
  benchmark_->ReportError(1, now + 1s, {EIO, "later error"});
  EXPECT_EQ(Verify(), R"(["error on a node without a fault: later error"])");
}

TEST_F(VerificationTest, OpenLoopCountsQueueingDelay) {
  // All 100 files are due within 100 ns, so the last one waits for nearly the whole phase.
  Phase phase(*benchmark_, "overload");
  AddWriteLoad(phase, *files_, {.duration = 100ns, .rate = 1e9, .node_count = 1}, {});
  phase.Run(report_);
  const Json& tiles = report_["phases"]["overload"]["tiles"];
  EXPECT_NEAR(tiles["count"].get<double>(), 100, 1);
  EXPECT_NEAR(tiles["latency_ms"]["max"].get<double>(), tiles["seconds"].get<double>() * 1000, 1);
}

}  // namespace
}  // namespace diskbound::bench
