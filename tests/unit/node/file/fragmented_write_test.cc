// The blocks that statfs offers are writable, even if each of them is in another group.
#include "base/concurrency.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

// The pool's record count, the capacity of a tree node, and the number of holes in each group.
using Fragmentation = std::tuple<uint32_t, uint32_t, uint64_t>;

class FragmentedWriteTest : public SimulatedVolumeTest,
                            public testing::WithParamInterface<Fragmentation> {
 protected:
  void SetUp() override {
    const auto [record_count, node_capacity, hole_count] = GetParam();
    const uint64_t group_count = 840 / hole_count;
    Format({.pool_record_count = record_count,
            .extent_node_capacity = node_capacity,
            .groups_per_region = 7,
            .group_count = group_count});
    for (uint64_t region = 0; region < superblock.GetRegionCount(group_count); ++region) {
      WriteRecord(superblock.GetRegionAddress(region), Region{superblock.groups_per_region});
    }
    for (uint64_t index = 0; index < group_count; ++index) {
      Group group = {~BlockMask()};
      for (size_t bit = 2; GetAvailableCount(index, group) < hole_count; bit += 2) {
        group.allocated.reset(bit);
      }
      WriteRecord(superblock.GetGroupAddress(index), group);
      filler_.push_back(group.allocated.set(0, superblock.GetGroupRecordBlockCount(index) == 0));
    }
    AddFillerUsage(1);
    ASSERT_OK(Run(filesystem.Mount()));
  }

  // The filler blocks have no inode, so they are freed before the check.
  void TearDown() override {
    device.intercept = nullptr;
    ASSERT_OK(Run(filesystem.Unmount()));
    for (size_t index = 0; index < filler_.size(); ++index) {
      const RecordAddress address = superblock.GetGroupAddress(index);
      WriteRecord(address, Group{ReadRecord<Group>(address).allocated ^ filler_[index]});
    }
    AddFillerUsage(-1);
    ExpectCleanVolume();
  }

  uint64_t GetOfferedCount() {
    world.RunFor(superblock.lease_period);
    return Run(filesystem.GetSpaceStatistics()).value().available_block_count;
  }

 private:
  void AddFillerUsage(int64_t sign) {
    Slot slot = ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0)));
    for (const BlockMask& blocks : filler_) {
      slot.closed_journal_usage.block_count += sign * static_cast<int64_t>(blocks.count());
    }
    WriteRecord(Superblock::GetSlotAddress(SlotIndex(0)), slot);
  }

  std::vector<BlockMask> filler_;
};

TEST_P(FragmentedWriteTest, WritesConsumeEveryOfferedBlock) {
  ASSERT_GE(GetOfferedCount() * kBlockSize, 3 * kMaxTransferSize);
  // The inode and the temporary blocks of a write.
  constexpr uint64_t kOverhead = 8;
  for (int index = 0; GetOfferedCount() > kOverhead + 1; ++index) {
    // The file's tree and the staging tree take their nodes from the offered blocks too.
    const uint64_t capacity = superblock.extent_node_capacity;
    const uint64_t block_count = (GetOfferedCount() - kOverhead) * (capacity - 1) / (capacity + 2);
    const Bytes data = GenerateBytes(std::min(kMaxTransferSize, block_count * kBlockSize));
    ASSERT_OK(WriteFile(std::to_string(index), data));
    ASSERT_TRUE(ReadFile(std::to_string(index)) == data);
  }
}

TEST_P(FragmentedWriteTest, UnalignedOverwriteKeepsTheOtherBytes) {
  Bytes expected = GenerateBytes(kMaxTransferSize / 2);
  ASSERT_OK(WriteFile("file", expected));
  const Bytes data = GenerateBytes(expected.size() - 200);
  ASSERT_OK(WriteFile("file", data, 100));
  std::ranges::copy(data, expected.begin() + 100);
  EXPECT_TRUE(ReadFile("file") == expected);
}

TEST_P(FragmentedWriteTest, WriteThatFailsMidwayChangesNothing) {
  const Bytes expected = GenerateBytes(5000);
  ASSERT_OK(WriteFile("file", expected));
  const uint64_t offered_count = GetOfferedCount();
  size_t written_size = 0;
  device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
    if (command.kind != Command::Kind::kWrite) {
      return std::nullopt;
    }
    written_size += command.GetSize();
    return written_size > kMaxTransferSize * 3 / 4 ? std::optional(IoStatus::kNoSpace)
                                                   : std::nullopt;
  };
  EXPECT_TRUE(HasErrorCode(WriteFile("file", GenerateBytes(kMaxTransferSize)), ENOSPC));
  EXPECT_GT(written_size, kMaxTransferSize * 3 / 4);
  EXPECT_TRUE(ReadFile("file") == expected);
  EXPECT_EQ(GetOfferedCount(), offered_count);
}

TEST_P(FragmentedWriteTest, StagedBlocksSurviveReclamationRounds) {
  size_t write_count = 0;
  lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite && ++write_count == 100) {
      plan.request_delay = 9 * superblock.GetHeartbeatInterval();
    }
  });
  const Bytes data = GenerateBytes(kMaxTransferSize);
  EXPECT_THAT(WriteFile("file", data), Succeeds());
  lun.SetInterceptor(nullptr);
  EXPECT_TRUE(ReadFile("file") == data);
}

TEST_P(FragmentedWriteTest, CrashMidwayChangesNothing) {
  const Bytes expected = GenerateBytes(5000);
  ASSERT_OK(WriteFile("file", expected));
  SimulatedProcess& peer_process = world.StartProcess(world.AddMachine());
  SimulatedDevice peer_device(lun, peer_process, "peer");
  Filesystem peer(peer_process, peer_device, peer_process, "peer");
  ASSERT_OK(world.Run(peer_process, peer.Mount()));
  const FileHandle handle =
      world.Run(peer_process, peer.Open(caller, OpenFile("file").attributes.id, O_RDWR)).value();
  size_t write_count = 0;
  lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kWrite && ++write_count > 100;
  });
  const Bytes data = GenerateBytes(kMaxTransferSize);
  world.Start(peer_process, peer.Write(caller, handle, 0, data));
  world.RunFor(2 * superblock.GetHeartbeatInterval());
  peer_process.Crash();
  lun.SetInterceptor(nullptr);
  EXPECT_GT(write_count, 100);
  world.RunFor(2 * superblock.lease_period);
  EXPECT_TRUE(ReadFile("file") == expected);
  // The root and the file: the staging inode has been reclaimed.
  EXPECT_EQ(Run(filesystem.GetSpaceStatistics()).value().inode_count, 2);
}

TEST_P(FragmentedWriteTest, TakeoverMidwayIsNoLoss) {
  ASSERT_OK(WriteFile("file", GenerateBytes(5000)));
  SimulatedProcess& peer_process = world.StartProcess(world.AddMachine());
  SimulatedDevice peer_device(lun, peer_process, "peer");
  Filesystem peer(peer_process, peer_device, peer_process, "peer");
  ASSERT_OK(world.Run(peer_process, peer.Mount()));
  const FileHandle handle =
      world.Run(peer_process, peer.Open(caller, OpenFile("file").attributes.id, O_RDWR)).value();
  size_t write_count = 0;
  lun.SetInterceptor([&](const LunCommand& command, CommandPlan& /*plan*/) {
    write_count += command.kind == Command::Kind::kWrite ? 1 : 0;
  });
  world.Start(peer_process, peer.Write(caller, handle, 0, GenerateBytes(kMaxTransferSize)));
  EXPECT_TRUE(world.RunUntil([&] { return write_count > 100; }, superblock.lease_period));
  lun.SetInterceptor(nullptr);
  peer_process.Pause();
  world.RunFor(2 * superblock.lease_period);
  peer_process.Resume();
  world.RunFor(2 * superblock.lease_period);
  EXPECT_THAT(world.Run(peer_process, peer.Flush(handle)), Succeeds());
  peer.Release(handle);
  EXPECT_THAT(world.Run(peer_process, peer.Unmount()), Succeeds());
  peer_process.Crash();
}

TEST_P(FragmentedWriteTest, ConcurrentStreamsOfAnyWriteSizeComplete) {
  const Bytes data = GenerateBytes(kMaxTransferSize / 2);
  const auto write_file = [&](FileHandle handle, size_t size) -> Task<Status> {
    for (size_t offset = 0; offset < data.size(); offset += size) {
      CO_RETURN_IF_ERROR(
          co_await filesystem.Write(caller, handle, offset, std::span(data).subspan(offset, size)));
    }
    co_return co_await filesystem.Sync(handle);
  };
  const std::vector<size_t> sizes = {kBlockSize, 32 * kBlockSize, data.size()};
  std::vector<Task<Status>> streams;
  streams.reserve(sizes.size());
  for (const size_t size : sizes) {
    streams.push_back(write_file(OpenFile(std::to_string(size)).handle, size));
  }
  EXPECT_THAT(Run(WhenAll(std::move(streams))), testing::Each(Succeeds()));
  for (const size_t size : sizes) {
    EXPECT_TRUE(ReadFile(std::to_string(size)) == data);
  }
}

TEST_P(FragmentedWriteTest, OverwritesOfEverySizeComplete) {
  for (size_t block_count = 1; block_count < 180; block_count += 7) {
    const Bytes data = GenerateBytes(block_count * kBlockSize);
    ASSERT_OK(WriteFile("file", data)) << block_count << " blocks";
    ASSERT_TRUE(ReadFile("file") == data);
  }
}

using FragmentedBusyPoolTest = FragmentedWriteTest;

TEST_P(FragmentedBusyPoolTest, WritesCompleteBesideContinuousAppends) {
  const FileHandle log = OpenFile("log").handle;
  const auto write_beside_appends = [&](FileHandle handle, const Bytes& data) -> Task<Status> {
    bool is_written = false;
    const auto append_lines = [&]() -> Task<Status> {
      const Bytes line = GenerateBytes(5);
      while (!is_written) {
        CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, log, std::nullopt, line));
        co_await process.Sleep(std::chrono::microseconds(200));
      }
      co_return Status();
    };
    const auto write_data = [&]() -> Task<Status> {
      const Status status = co_await filesystem.Write(caller, handle, 0, data);
      is_written = true;
      co_return status;
    };
    const auto [append_status, write_status] = co_await WhenBoth(append_lines(), write_data());
    co_return append_status ? write_status : append_status;
  };
  for (const size_t size : {kMaxTransferSize, kMaxTransferSize * 5 / 8}) {
    const Bytes data = GenerateBytes(size);
    ASSERT_OK(Run(write_beside_appends(OpenFile(std::to_string(size)).handle, data)));
    EXPECT_TRUE(ReadFile(std::to_string(size)) == data);
  }
}

INSTANTIATE_TEST_SUITE_P(Geometries, FragmentedBusyPoolTest,
                         testing::Values(Fragmentation{64, 186, 1}, Fragmentation{64, 186, 3}));
INSTANTIATE_TEST_SUITE_P(Geometries, FragmentedWriteTest,
                         testing::Values(Fragmentation{64, 186, 1}, Fragmentation{64, 186, 3},
                                         Fragmentation{2, 186, 1}, Fragmentation{2, 4, 1},
                                         Fragmentation{2, 4, 60}));

}  // namespace
}  // namespace diskbound
