#include "testing/disk_server/directory_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <latch>
#include <random>

#include "device/tcp/wire_protocol.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"

namespace diskbound::disk_server {
namespace {

using testing::HasSubstr;

class DirectoryStoreTest : public testing::Test {
 protected:
  void Reopen() {
    store_.reset();
    store_ = DirectoryStore::Open(options_).value();
  }
  [[nodiscard]] std::string GetOpenError() const {
    const auto store = DirectoryStore::Open(options_);
    return store ? "" : store.error().ToString();
  }

  void WriteDurably(uint64_t offset, std::string_view text) {
    const WriteSequence sequence = store_->Write(offset, wire::TextToBytes(text));
    while (store_->GetDurableSequence() < sequence) {
      std::this_thread::yield();
    }
  }
  std::string Read(uint64_t offset, size_t size) {
    std::vector<uint8_t> bytes(size);
    store_->Read(offset, bytes);
    return {bytes.begin(), bytes.end()};
  }

  void OverwriteFile(const std::string& name, uint64_t offset, std::string_view text) {
    const File file = File::Open(options_.directory / name, O_WRONLY).value();
    ASSERT_THAT(file.Write(offset, wire::TextToBytes(text)), Succeeds());
  }

  TemporaryDirectory directory_;
  DirectoryStore::Options options_{.directory = directory_.GetPath() / "data", .size = 1 << 20};
  std::unique_ptr<DirectoryStore> store_;
};

TEST_F(DirectoryStoreTest, ContentsSurviveLogSwitchesAndRestarts) {
  options_.log_size = 20'000;
  std::string model(kChunkSize, '\0');
  std::mt19937_64 random(1);
  for (int step = 0; step < 600; ++step) {
    if (step % 37 == 0) {
      Reopen();
    }
    const std::string text(1 + random() % 8000, static_cast<char>(step));
    const size_t offset = random() % (model.size() - text.size());
    store_->Write(offset, wire::TextToBytes(text));
    model.replace(offset, text.size(), text);
    ASSERT_TRUE(Read(0, model.size()) == model) << "step " << step;
  }
}

TEST_F(DirectoryStoreTest, ReadOfAnUnsyncedWriteMustWaitForIt) {
  std::latch may_continue(1);
  options_.on_commit = [&] { may_continue.wait(); };
  Reopen();
  WriteDurably(0, "old");
  const WriteSequence sequence = store_->Write(0, wire::TextToBytes("new"));
  std::array<uint8_t, 3> bytes{};
  EXPECT_EQ(store_->Read(0, bytes), sequence);
  EXPECT_EQ(wire::BytesToText(bytes), "new");
  EXPECT_LT(store_->GetDurableSequence(), sequence);
  EXPECT_EQ(store_->Read(512, bytes), 0);
  EXPECT_TRUE(std::filesystem::is_empty(options_.directory / "segment-000"));
  may_continue.count_down();
  store_.reset();
}

TEST_F(DirectoryStoreTest, ReplayRepairsATornSegmentAndIgnoresATornBatch) {
  Reopen();
  WriteDurably(0, "first");
  WriteDurably(0, "second");
  WriteDurably(0, "third");
  store_.reset();
  OverwriteFile("segment-000", 0, "torn");
  OverwriteFile("log-0", 3 * 4096 + 33, "?");
  Reopen();
  EXPECT_EQ(Read(0, 6), "second");
}

TEST_F(DirectoryStoreTest, BatchesOfAnEarlierGenerationAreNotReplayed) {
  Reopen();
  WriteDurably(0, "first");
  WriteDurably(0, "stale");
  Reopen();
  WriteDurably(0, "fresh");
  Reopen();
  EXPECT_EQ(Read(0, 5), "fresh");
}

TEST_F(DirectoryStoreTest, TwoLiveLogsAreReplayedInOrderOfGeneration) {
  Reopen();
  store_.reset();
  for (const auto& [name, generation, text] :
       {std::tuple("log-0", 5, "newer"), std::tuple("log-1", 4, "older")}) {
    WriteLog log = WriteLog::Open(options_.directory / name).value();
    ASSERT_THAT(log.Start(generation), Succeeds());
    ASSERT_THAT(log.Append(std::array{LoggedWrite{0, wire::TextToBytes(text)}}), Succeeds());
  }
  Reopen();
  EXPECT_EQ(Read(0, 5), "newer");
}

TEST_F(DirectoryStoreTest, EnlargementKeepsDataAndSerialNumberAndIsPermanent) {
  Reopen();
  WriteDurably(0, "data");
  const uint64_t serial_number = store_->GetSerialNumber();
  const uint64_t old_size = std::exchange(options_.size, uint64_t{9} << 40);
  Reopen();
  WriteDurably(options_.size - 4, "last");
  Reopen();
  EXPECT_EQ(Read(0, 4), "data");
  EXPECT_EQ(Read(options_.size - 4, 4), "last");
  EXPECT_EQ(store_->GetSerialNumber(), serial_number);
  store_.reset();
  options_.size = old_size;
  EXPECT_THAT(GetOpenError(), HasSubstr("cannot shrink"));
}

TEST_F(DirectoryStoreTest, WrongUseIsRefusedAndLosesNothing) {
  Reopen();
  WriteDurably(0, "data");
  const uint64_t serial_number = store_->GetSerialNumber();
  EXPECT_THAT(GetOpenError(), HasSubstr("in use by another disk server"));
  store_.reset();

  options_.size /= 2;
  EXPECT_THAT(GetOpenError(), HasSubstr("LUN of 1048576 bytes, but --size is 524288"));
  options_.size *= 2;
  for (const char* name : {"lun.json", "segment-000", "log-1", "reservations"}) {
    std::filesystem::rename(options_.directory / name, directory_.GetPath() / name);
    EXPECT_THAT(GetOpenError(), HasSubstr(name));
    std::filesystem::rename(directory_.GetPath() / name, options_.directory / name);
  }
  OverwriteFile("lun.json", 0, "?");
  EXPECT_THAT(GetOpenError(), HasSubstr("is damaged"));
  OverwriteFile("lun.json", 0, "{");

  Reopen();
  EXPECT_EQ(Read(0, 4), "data");
  EXPECT_EQ(store_->GetSerialNumber(), serial_number);
}

}  // namespace
}  // namespace diskbound::disk_server
