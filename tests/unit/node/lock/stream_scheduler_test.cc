// Concurrent write streams of one node on a LUN that cannot keep up with them.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/concurrency.h"
#include "node/api/filesystem.h"
#include "support/scenario_support.h"
#include "support/timed_device.h"
#include "testing/simulator/world.h"
#include "tools/admin/mkfs.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class StreamSchedulerTest : public testing::Test {
 protected:
  static constexpr uint64_t kMebibyte = 1 << 20;

  ~StreamSchedulerTest() override { process_.Crash(); }

  // The LUN transfers `mebibytes_per_second` once both nodes are mounted.
  void MountNodes(uint64_t volume_size, uint64_t mebibytes_per_second) {
    lun_.Resize(volume_size);
    ASSERT_THAT(world_.Run(process_, FormatVolume(process_, lun_, {.slot_count = 4})), Succeeds());
    ASSERT_THAT(world_.Run(process_, node_.Mount()), Succeeds());
    ASSERT_THAT(world_.Run(process_, peer_.Mount()), Succeeds());
    // Each node sees the other after a heartbeat.
    world_.RunFor(2s);
    lun_.queue.SetLimits(mebibytes_per_second * kMebibyte, 0);
    start_time_ = process_.Now();
  }

  [[nodiscard]] EntryName GetEntry(std::string name) const {
    return {node_.GetSuperblock().GetRootInode(), std::move(name)};
  }

  // Creates the file at once, and writes from `write_start_time`. Returns the time since
  // MountNodes.
  Task<Result<Duration>> WriteFile(std::string name, uint64_t size,
                                   Instant write_start_time = Instant::min()) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await node_.Create({}, GetEntry(name), 0644, O_WRONLY));
    if (process_.Now() < write_start_time) {
      co_await process_.Sleep(write_start_time - process_.Now());
    }
    for (uint64_t offset = 0; offset < size; offset += kMebibyte) {
      const Instant write_time = process_.Now();
      CO_RETURN_IF_ERROR(co_await node_.Write(
          {}, file.handle, offset, std::span(data_).first(std::min(kMebibyte, size - offset))));
      max_write_time_ = std::max(max_write_time_, process_.Now() - write_time);
      file_sizes_[name] = std::min(offset + kMebibyte, size);
      co_await process_.Sleep(1ms);
    }
    CO_RETURN_IF_ERROR(co_await node_.Sync(file.handle));
    node_.Release(file.handle);
    co_return process_.Now() - start_time_;
  }

  // Writes 4 MiB with `gap` after each write of `size` bytes. Returns the time since MountNodes.
  Task<Result<Duration>> WritePacedFile(std::string name, uint64_t size, Duration gap) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await node_.Create({}, GetEntry(name), 0644, O_WRONLY));
    for (uint64_t offset = 0; offset < 4 * kMebibyte; offset += size) {
      CO_RETURN_IF_ERROR(
          co_await node_.Write({}, file.handle, offset, std::span(data_).first(size)));
      co_await process_.Sleep(gap);
    }
    co_return process_.Now() - start_time_;
  }

  // Starts 100 ms after the previous file.
  auto StartFile(std::string name, uint64_t size) {
    world_.RunFor(100ms);
    return world_.Start(process_, WriteFile(std::move(name), size));
  }

  Task<Status> WriteAndDeleteFile(std::string name, uint64_t size) {
    CO_RETURN_IF_ERROR(co_await WriteFile(name, size));
    co_return co_await node_.Unlink({}, GetEntry(name));
  }

  World world_{1};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  TimedDevice lun_{process_};
  Filesystem node_{process_, lun_, process_, "node"};
  Filesystem peer_{process_, lun_, process_, "peer"};
  const Bytes data_ = Bytes(kMebibyte, 7);
  Instant start_time_{};
  Duration max_write_time_{};
  // The bytes that WriteFile has written so far, by file name.
  std::map<std::string, uint64_t> file_sizes_;
};

TEST_F(StreamSchedulerTest, StreamsFinishInTheirOrderAtTheFullBandwidth) {
  MountNodes(1 << 30, 8);
  const auto first = StartFile("first", 12 * kMebibyte);
  const auto second = StartFile("second", 12 * kMebibyte);
  const auto third = StartFile("third", 12 * kMebibyte);
  const auto small = StartFile("small", 32 << 10);
  world_.RunFor(6s);
  EXPECT_LT(small->value().value(), 1s);
  EXPECT_LT(first->value().value(), 2s);
  EXPECT_LT(second->value().value(), 3500ms);
  EXPECT_LT(third->value().value(), 5s);
}

TEST_F(StreamSchedulerTest, WritersInProgressMayExceedTheFreeSpace) {
  MountNodes(96 * kMebibyte, 8);
  std::vector<Task<Status>> writers;
  writers.reserve(12);
  for (int index = 0; index < 12; ++index) {
    writers.push_back(WriteAndDeleteFile(std::to_string(index), 10 * kMebibyte));
  }
  EXPECT_THAT(world_.Run(process_, WhenAll(std::move(writers))), testing::Each(Succeeds()));
  EXPECT_LT(process_.Now() - start_time_, 17s);
}

TEST_F(StreamSchedulerTest, LongStreamYieldsAfterItsTurn) {
  MountNodes(uint64_t{256} << 30, 100);
  // Few streams would share the bandwidth, so all files are created before any is written.
  std::vector<Task<Result<Duration>>> waiters;
  waiters.reserve(80);
  world_.Start(process_, WriteFile("long", 260 * kMebibyte, start_time_ + 800ms));
  for (int index = 0; index < 80; ++index) {
    waiters.push_back(WriteFile(std::to_string(index), 2 * kMebibyte, start_time_ + 1s));
  }
  for (const Result<Duration>& time : world_.Run(process_, WhenAll(std::move(waiters)))) {
    EXPECT_LT(time.value(), 4300ms);
  }
  // The long stream has had one turn of 128 MiB, and no second one.
  EXPECT_THAT(file_sizes_["long"] / kMebibyte, testing::AllOf(testing::Ge(128), testing::Lt(256)));
  EXPECT_GT(max_write_time_, 500ms);
}

// Bug 1812.
TEST_F(StreamSchedulerTest, FewStreamsWithAmpleSpaceShareTheBandwidth) {
  MountNodes(uint64_t{8} << 30, 20);
  StartFile("first", 100 * kMebibyte);
  StartFile("second", 100 * kMebibyte);
  const auto third = StartFile("third", 12 * kMebibyte);
  world_.RunFor(3s);
  ASSERT_TRUE(third->has_value());
  EXPECT_THAT(**third, Succeeds());
}

TEST_F(StreamSchedulerTest, TurnsAreLongWhileSpaceIsShort) {
  MountNodes(1 << 30, 100);
  const auto first = StartFile("first", 160 * kMebibyte);
  StartFile("second", 128 * kMebibyte);
  world_.RunFor(4s);
  EXPECT_LT(first->value().value(), 2s);
}

TEST_F(StreamSchedulerTest, WriteWaitsForAtMostHalfALeasePeriod) {
  MountNodes(1 << 30, 8);
  for (int index = 0; index < 12; ++index) {
    StartFile(std::to_string(index), 12 * kMebibyte);
  }
  world_.RunFor(20s);
  EXPECT_GE(max_write_time_, 10s);
  EXPECT_LT(max_write_time_, 11s);
}

// Bug 1812.
TEST_F(StreamSchedulerTest, PacedWritersDoNotWaitForABulkStream) {
  MountNodes(256 * kMebibyte, 20);
  StartFile("leader", 100 * kMebibyte);
  world_.RunFor(200ms);
  const auto recording = world_.Start(process_, WritePacedFile("recording", 64 << 10, 20ms));
  const auto log = world_.Start(process_, WritePacedFile("log", 4 << 10, 1ms));
  world_.RunFor(3s);
  for (const auto& result : {recording, log}) {
    ASSERT_TRUE(result->has_value());
    EXPECT_THAT(**result, Succeeds());
  }
}

TEST_F(StreamSchedulerTest, WaitingStreamDelaysNoPeer) {
  MountNodes(1 << 30, 2);
  StartFile("leader", 20 * kMebibyte);
  StartFile("waiter", 2 * kMebibyte);
  world_.RunFor(1s);
  const Instant start_time = process_.Now();
  const InodeId id = world_.Run(process_, peer_.Lookup({}, GetEntry("waiter"))).value().id;
  EXPECT_THAT(world_.Run(process_, peer_.GetAttributes(id)), Succeeds());
  // A stream keeps its lock for up to 1 s, and each command takes 60 ms. The leader needs 9 s more.
  EXPECT_LT(process_.Now() - start_time, 3s);
}

}  // namespace
}  // namespace diskbound
