#include <fcntl.h>
#include <gtest/gtest.h>

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 1ms;

// A writer and a reader on a LUN with a constant latency.
class DataPathTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Run(FormatVolume(process_, writer_device_, {.slot_count = 3, .force = true})));
    ASSERT_TRUE(Run(writer_.Mount()));
    ASSERT_TRUE(Run(reader_.Mount()));
    const EntryName entry = {writer_.GetSuperblock().GetRootInode(), "file"};
    file_ = Run(writer_.Create(root_, entry, 0644, O_RDWR)).value();
  }
  ~DataPathTest() override { process_.Crash(); }

  template <typename T>
  T Run(Task<T> task) {
    return world_.Run(process_, std::move(task));
  }

  Bytes GenerateBytes(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return process_.GenerateRandom(); });
    return bytes;
  }

  Bytes ReadOnPeer() {
    const FileHandle handle = Run(reader_.Open(root_, file_.attributes.id, O_RDONLY)).value();
    Bytes contents(kMaxTransferSize);
    contents.resize(Run(reader_.Read(handle, 0, contents)).value());
    reader_.Release(handle);
    return contents;
  }

  // Applies `plan` to the next plain write.
  void InterceptNextWrite(CommandPlan plan) {
    lun_.SetInterceptor([this, plan](const LunCommand& command, CommandPlan& current) {
      if (command.kind == Command::Kind::kWrite && ++write_count_ == 1) {
        current = plan;
      }
    });
  }

  World world_{1};
  SimulatedLun lun_{world_,
                    SectorStore(1 << 18),
                    {.min_latency = kRoundTrip / 2,
                     .max_latency = kRoundTrip / 2 + 1us,
                     .faults = {.split_probability = 0}}};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  SimulatedDevice writer_device_{lun_, process_, "writer"};
  SimulatedDevice reader_device_{lun_, process_, "reader"};
  Filesystem writer_{process_, writer_device_, process_, "writer"};
  Filesystem reader_{process_, reader_device_, process_, "reader"};
  const Credentials root_;
  OpenedFile file_;
  int write_count_ = 0;
};

TEST_F(DataPathTest, SyncOfASmallFileTakesAtMostTwoRoundTrips) {
  const Bytes data = GenerateBytes(200'000);
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 0, data)));
  const Instant start = process_.Now();
  ASSERT_TRUE(Run(writer_.Sync(file_.handle)));
  EXPECT_LT(process_.Now() - start, 2.5 * kRoundTrip);
  EXPECT_EQ(ReadOnPeer(), data);
}

TEST_F(DataPathTest, SmallFileIsNotCommittedBeforeItsDataIsWritten) {
  const FileHandle handle = Run(reader_.Open(root_, file_.attributes.id, O_RDONLY)).value();
  const Bytes data = GenerateBytes(30'000);
  InterceptNextWrite({.is_held = true});
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 0, data)));
  const auto sync = world_.Start(process_, writer_.Sync(file_.handle));
  world_.RunFor(10 * kRoundTrip);
  Bytes buffer(data.size());
  const auto read = world_.Start(process_, reader_.Read(handle, 0, buffer));
  world_.RunFor(1s);
  EXPECT_FALSE(*sync);
  EXPECT_FALSE(*read);
  lun_.ReleaseHeldCommands();
  world_.RunFor(1s);
  EXPECT_TRUE(sync->value());
  EXPECT_EQ(read->value().value(), data.size());
  EXPECT_EQ(buffer, data);
}

TEST_F(DataPathTest, LookupIncludesOwnWritesThatAreCommittedDuringItsRead) {
  const EntryName entry = {writer_.GetSuperblock().GetRootInode(), "file"};
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 0, GenerateBytes(100))));
  lun_.SetInterceptor(
      [](const LunCommand& /*command*/, CommandPlan& plan) { plan.reply_delay = 100ms; });
  const auto lookup = world_.Start(process_, writer_.Lookup(root_, entry));
  world_.RunFor(kRoundTrip);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  ASSERT_TRUE(Run(writer_.Flush(file_.handle)));
  ASSERT_FALSE(*lookup);
  world_.RunFor(1s);
  EXPECT_EQ(lookup->value().value().size, 100);
}

TEST_F(DataPathTest, SmallFileMovesToOtherBlocksAfterAWriteWithAnUnknownOutcome) {
  const Bytes data = GenerateBytes(30'000);
  InterceptNextWrite({.is_request_lost = true});
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 0, data)));
  ASSERT_TRUE(Run(writer_.Sync(file_.handle)));
  // The data twice, and the inode's deferred body.
  EXPECT_EQ(write_count_, 3);
  EXPECT_EQ(ReadOnPeer(), data);
}

TEST_F(DataPathTest, LargeWriteRetainsItsBufferOnlyUntilItIsWritten) {
  constexpr size_t kOffset = 5000;
  const auto data = std::make_shared<const Bytes>(GenerateBytes(900'000));
  InterceptNextWrite({.is_held = true});
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, kOffset, *data, {.owner = data})));
  world_.RunFor(10 * kRoundTrip);
  EXPECT_GT(data.use_count(), 1);
  lun_.ReleaseHeldCommands();
  world_.RunFor(20 * kRoundTrip);
  EXPECT_EQ(data.use_count(), 1);
  Bytes expected(kOffset);
  expected.insert(expected.end(), data->begin(), data->end());
  EXPECT_EQ(ReadOnPeer(), expected);
}

// The kernel splits each write from an unaligned buffer like this.
TEST_F(DataPathTest, WritesThatEndInsideABlockCauseNoCommit) {
  const Bytes data = GenerateBytes(kMaxTransferSize);
  for (int count = 0; count < 4; ++count) {
    for (const auto part : {std::span(data).first(data.size() - 48), std::span(data).last(48)}) {
      ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, std::nullopt, part)));
    }
  }
  const VolumeView view(lun_.GetStore(), writer_.GetSuperblock());
  EXPECT_EQ(view.ReadRecord<Inode>(file_.attributes.id.GetAddress()).value().size, 0);
  EXPECT_EQ(ReadOnPeer(), data);
}

TEST_F(DataPathTest, ReadaheadIsSharedWithoutHidingALaterWriteOfAPeer) {
  constexpr size_t kRequestSize = 300'000;
  Bytes expected = GenerateBytes(3 * kRequestSize);
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 0, expected)));
  ASSERT_TRUE(Run(writer_.Sync(file_.handle)));
  const FileHandle handle = Run(reader_.Open(root_, file_.attributes.id, O_RDONLY)).value();
  Bytes contents(expected.size());
  // Returns the number of shared ranges.
  const auto read = [&](size_t offset) {
    const ReadResult result = Run(reader_.ReadShared(handle, offset, kRequestSize)).value();
    EXPECT_EQ(result.size, kRequestSize);
    for (const auto& [destination, source] : result.shared) {
      std::copy_n(source.get(), destination.size(), destination.begin());
    }
    std::copy_n(result.buffer.get(), result.size, &contents[offset]);
    return result.shared.size();
  };
  read(0);
  EXPECT_GT(read(kRequestSize), 0);
  const Bytes update = GenerateBytes(kRequestSize);
  ASSERT_TRUE(Run(writer_.Write(root_, file_.handle, 2 * kRequestSize, update)));
  std::ranges::copy(update, expected.begin() + 2 * kRequestSize);
  read(2 * kRequestSize);
  EXPECT_EQ(contents, expected);
}

}  // namespace
}  // namespace diskbound
