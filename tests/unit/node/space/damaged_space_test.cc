// A sector that the device refuses costs no unrelated data and does not stop allocation.
#include <spdlog/sinks/ostream_sink.h>

#include "base/concurrency.h"
#include "format/slot_area.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class DamagedSpaceTest : public SimulatedVolumeTest {
 protected:
  void Mount() {
    Format({.groups_per_region = 4, .group_count = 8});
    ASSERT_OK(Run(filesystem.Mount()));
  }

  void ExpectWritableFiles(int file_count, size_t size) {
    for (int index = 0; index < file_count; ++index) {
      const std::string name = std::to_string(file_count_++);
      const Bytes data = GenerateBytes(size);
      ASSERT_OK(WriteFile(name, data)) << "file " << name;
      ASSERT_TRUE(ReadFile(name) == data);
    }
  }

  // Writes files until no block can be allocated, and returns the last error.
  Error FillVolume() {
    Status status;
    for (const size_t size : {kMaxTransferSize, size_t{0}}) {
      do {
        status = WriteFile(std::to_string(file_count_++), Bytes(size));
      } while (status);
    }
    return status.error();
  }

  // Returns the index and the incarnation of the live slot.
  std::pair<SlotIndex, Incarnation> FindLiveSlot() {
    for (SlotIndex index(0);; ++index) {
      if (const auto slot = ReadRecord<Slot>(Superblock::GetSlotAddress(index));
          slot.state == SlotState::kLive) {
        return {index, slot.incarnation};
      }
    }
  }

 private:
  int file_count_ = 0;
};

TEST_F(DamagedSpaceTest, UnreadableSectorsOfNewGroupsCauseNoRejoin) {
  Format({.groups_per_region = 4, .group_count = 8});
  DamageSectors(superblock.GetGroupAddress(0).sector, 4, /*is_readable=*/false);
  ASSERT_OK(Run(filesystem.Mount()));
  EXPECT_EQ(FillVolume().code, EIO);
  EXPECT_EQ(FindLiveSlot().second, kFirstIncarnation);
}

TEST_F(DamagedSpaceTest, RefusedDataMovesAndItsBlockIsNotReused) {
  Mount();
  for (const size_t size : {size_t{100'000}, kMaxTransferSize}) {
    device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
      return command.kind == Command::Kind::kWrite && command.GetSize() > 2 * kBlockSize
                 ? std::optional(IoStatus::kFailed)
                 : std::nullopt;
    };
    ExpectWritableFiles(1, size);
    std::optional<SectorNumber> bad_sector;
    device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
      if (!bad_sector && command.kind == Command::Kind::kWrite &&
          command.GetSize() > 2 * kBlockSize) {
        bad_sector = command.sector + kSectorsPerBlock;
      }
      if (!bad_sector || *bad_sector - command.sector >= command.GetSize() / kSectorSize) {
        return std::nullopt;
      }
      ++refusal_count;
      return IoStatus::kFailed;
    };
    ExpectWritableFiles(1, size);
    EXPECT_GT(std::exchange(refusal_count, 0), 0);
    world.RunFor(superblock.lease_period);
    ExpectWritableFiles(12, kMaxTransferSize);
    EXPECT_EQ(refusal_count, 0);
    device.intercept = nullptr;
  }
  ExpectCleanVolume();
}

TEST_F(DamagedSpaceTest, RefusedInodeBlockIsReplacedAndLeavesThePool) {
  Mount();
  const BlockNumber block = OpenFile("first").attributes.id.block + 1;
  DamageSectors(GetFirstSector(block), 1, /*is_readable=*/false);
  ExpectWritableFiles(3, 100);
  world.RunFor(superblock.lease_period);
  const uint64_t group = superblock.GetGroup(block);
  EXPECT_FALSE(ReadRecord<Group>(superblock.GetGroupAddress(group))
                   .allocated[block - superblock.GetFirstBlock(group)]);
  const Bytes data = GenerateBytes(kMaxTransferSize);
  Status status;
  for (uint64_t offset = 0; status; offset += data.size()) {
    status = WriteFile("filler", data, offset);
  }
  EXPECT_TRUE(HasErrorCode(status, ENOSPC));
  EXPECT_EQ(refusal_count, 1);
  ExpectCleanVolume();
}

TEST_F(DamagedSpaceTest, UnreadableGroupRecordFailsNoChangeThatFreesItsBlocks) {
  Mount();
  const EntryName directory_name = {superblock.GetRootInode(), "directory"};
  const InodeId directory = Run(filesystem.MakeNode(caller, directory_name, S_IFDIR))->id;
  std::vector<EntryName> entries;
  for (int index = 0; index < 60; ++index) {
    entries.push_back({directory, std::to_string(index)});
    ASSERT_OK(Run(filesystem.MakeNode(caller, entries.back(), S_IFREG)));
  }
  const OpenedFile file = OpenFile("file");
  const InodeId id = file.attributes.id;
  ASSERT_OK(Run(filesystem.SetExtendedAttribute(caller, id, "user.name", "old", 0)));
  ASSERT_OK(Run(filesystem.SetLock({{LockKind::kFlock, LockMode::kShared}, 1, file.handle})));
  world.RunFor(superblock.lease_period);
  DamageSectors(superblock.GetGroupAddress(superblock.GetGroup(id.block)).sector, 1,
                /*is_readable=*/false);

  filesystem.Release(file.handle);
  EXPECT_THAT(Run(filesystem.SetExtendedAttribute(caller, id, "user.name", "new", 0)), Succeeds());
  for (const EntryName& entry : entries) {
    ASSERT_OK(Run(filesystem.Unlink(caller, entry)));
  }
  EXPECT_THAT(Run(filesystem.RemoveDirectory(caller, directory_name)), Succeeds());
  world.RunFor(superblock.lease_period);
  EXPECT_EQ(ReadRecord<Inode>(id.GetAddress()).file_locks.block, kNoBlock);
  EXPECT_GT(refusal_count, 0);
  ExpectCleanVolume();
}

TEST_F(DamagedSpaceTest, FullThinPoolIsNoDamage) {
  Mount();
  const auto slot = FindLiveSlot();
  std::ostringstream log;
  spdlog::default_logger()->sinks().push_back(
      std::make_shared<spdlog::sinks::ostream_sink_st>(log));
  spdlog::set_level(spdlog::level::warn);
  for (const size_t size : {size_t{100}, kMaxTransferSize}) {
    const FileHandle handle = OpenFile(fmt::format("size{}", size)).handle;
    device.intercept = [](const Command& command) {
      return command.kind == Command::Kind::kWrite ? std::optional(IoStatus::kNoSpace)
                                                   : std::nullopt;
    };
    EXPECT_THAT(Run(filesystem.Write(caller, handle, 0, GenerateBytes(size))), Succeeds());
    EXPECT_TRUE(HasErrorCode(Run(filesystem.Sync(handle)), ENOSPC));
    device.intercept = nullptr;
    ExpectWritableFiles(1, size);
  }
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_THAT(log.str(), testing::HasSubstr("thin pool"));
  EXPECT_THAT(log.str(), testing::Not(testing::HasSubstr(kDamagePrefix)));
  EXPECT_EQ(FindLiveSlot(), slot);
  ExpectCleanVolume();
}

TEST_F(DamagedSpaceTest, StatisticsDoNotNeedTheVolumeRecord) {
  Mount();
  const uint64_t capacity = Run(filesystem.GetSpaceStatistics()).value().capacity;
  DamageSectors(Superblock::GetVolumeAddress().sector, 1, /*is_readable=*/false);
  const Result<SpaceStatistics> statistics = Run(filesystem.GetSpaceStatistics());
  ASSERT_TRUE(statistics.has_value());
  EXPECT_EQ(statistics->capacity, capacity);
  EXPECT_GT(refusal_count, 0);
}

TEST_F(DamagedSpaceTest, AllocationDoesNotNeedTheVolumeRecord) {
  Mount();
  DamageSectors(Superblock::GetVolumeAddress().sector, 1, /*is_readable=*/false);
  EXPECT_EQ(FillVolume().code, ENOSPC);
  EXPECT_GT(refusal_count, 0);
}

TEST_F(DamagedSpaceTest, StatisticsIncludeAQuarantineThatEndedInTheSlotBackup) {
  Format({.group_count = 2});
  const SlotIndex index(3);
  Slot slot = {.state = SlotState::kQuarantined};
  slot.incarnation = Incarnation(60);
  slot.pool_block_count = 274;
  WriteRecord(Superblock::GetSlotAddress(index), slot);
  Allocator& allocator = StartSession().GetAllocator();
  const uint64_t free_count = Run(allocator.ReadSummary()).value().free_block_count;
  // A peer writes the backup if the device refuses its write of the slot.
  slot.state = SlotState::kFree;
  const uint64_t released_count = std::exchange(slot.pool_block_count, 0);
  WriteRecord(GetSlotBackupAddress(superblock, index), SlotBackup{slot});
  world.RunFor(superblock.lease_period);
  EXPECT_EQ(Run(allocator.ReadSummary()).value().free_block_count, free_count + released_count);
}

// The parameter says whether the damaged sector can be read.
class DamagedSpaceRecordTest : public DamagedSpaceTest, public testing::WithParamInterface<bool> {
 protected:
  void DamageRecord(RecordAddress address) { DamageSectors(address.sector, 1, GetParam()); }
  void TearDown() override { EXPECT_GT(refusal_count, 0); }
};

TEST_P(DamagedSpaceRecordTest, GroupInUseIsSkipped) {
  Mount();
  ASSERT_OK(WriteFile("file", GenerateBytes(kBlockSize)));
  DamageRecord(
      superblock.GetGroupAddress(superblock.GetGroup(OpenFile("file").attributes.id.block)));
  const Bytes data = GenerateBytes(kBlockSize);
  ASSERT_OK(WriteFile("file", data));
  EXPECT_TRUE(ReadFile("file") == data);
  ExpectWritableFiles(26, kMaxTransferSize);
  ExpectCleanVolume();
}

TEST_P(DamagedSpaceRecordTest, LocksOnAFullVolumeSkipDamagedGroups) {
  Mount();
  std::vector<FileHandle> handles(12);
  for (size_t index = 0; index < handles.size(); ++index) {
    handles[index] = OpenFile(fmt::format("lock{}", index)).handle;
  }
  int file_count = 0;
  for (const size_t size : {kMaxTransferSize, size_t{0}}) {
    while (WriteFile(std::to_string(file_count++), Bytes(size))) {
    }
  }
  DamageSectors(superblock.GetGroupAddress(0).sector, 4, GetParam());
  for (const FileHandle handle : handles) {
    ASSERT_OK(Run(filesystem.SetLock(
        {.range = {.mode = LockMode::kExclusive}, .owner = 1, .handle = handle})));
  }
}

TEST_P(DamagedSpaceRecordTest, UninitializedGroupIsSkipped) {
  Format({.groups_per_region = 4, .group_count = 4});
  DamageRecord(superblock.GetGroupAddress(1));
  ASSERT_OK(Run(filesystem.Mount()));
  ExpectWritableFiles(11, kMaxTransferSize);
}

TEST_P(DamagedSpaceRecordTest, RegionIsSkipped) {
  Format({.groups_per_region = 1, .group_count = 8});
  DamageSectors(superblock.GetRegionAddress(0).sector, 5, GetParam());
  ASSERT_OK(Run(filesystem.Mount()));
  ExpectWritableFiles(11, kMaxTransferSize);
  ExpectCleanVolume();
}

TEST_P(DamagedSpaceRecordTest, UnusedPoolRecordsAreSkipped) {
  Format({.groups_per_region = 4, .group_count = 8});
  DamageSectors(superblock.GetPoolAddress(SlotIndex(0), 0).sector, 3, GetParam());
  ASSERT_OK(Run(filesystem.Mount()));
  ASSERT_EQ(FindLiveSlot().first, SlotIndex(0));
  ExpectWritableFiles(20, kMaxTransferSize);
  ASSERT_OK(Run(filesystem.Unmount()));
  ASSERT_OK(Run(filesystem.Mount()));
  ExpectWritableFiles(1, kMaxTransferSize);
}

TEST_P(DamagedSpaceRecordTest, PoolRecordInUseLosesNoWrites) {
  Mount();
  const auto slot = FindLiveSlot();
  const FileHandle handle = OpenFile("dirty").handle;
  const Bytes data = GenerateBytes(kMaxTransferSize);
  ASSERT_OK(Run(filesystem.Write(caller, handle, 0, data)));
  DamageRecord(superblock.GetPoolAddress(slot.first, 0));
  ExpectWritableFiles(20, kMaxTransferSize);
  ExpectWritableFiles(50, 100);
  ASSERT_OK(Run(filesystem.Sync(handle)));
  EXPECT_TRUE(ReadFile("dirty") == data);
  EXPECT_EQ(FindLiveSlot(), slot);
  ExpectCleanVolume();
}

TEST_P(DamagedSpaceRecordTest, FreeBlocksOfDamagedGroupsGiveEio) {
  Mount();
  ExpectWritableFiles(1, kBlockSize);
  DamageSectors(superblock.GetGroupAddress(0).sector, 4, GetParam());
  EXPECT_EQ(FillVolume().code, EIO);
}

TEST_P(DamagedSpaceRecordTest, FreeBlocksOfDamagedRegionsGiveEioAndLeaveTheReservesUsable) {
  Format({.groups_per_region = 1, .group_count = 3});
  DamageRecord(superblock.GetRegionAddress(1));
  ASSERT_OK(Run(filesystem.Mount()));
  const FileHandle handle = OpenFile("locked").handle;
  EXPECT_EQ(FillVolume().code, EIO);
  EXPECT_THAT(Run(filesystem.SetLock(
                  {.range = {.mode = LockMode::kExclusive}, .owner = 1, .handle = handle})),
              Succeeds());
  ASSERT_OK(Run(filesystem.Unmount()));
  // Holds every block outside the volume reserve.
  Allocator& allocator = StartSession().GetAllocator();
  std::vector<Reservation> reservations;
  while (Result<Reservation> reservation = Run(allocator.Reserve(1, ReserveAccess::kNodeReserve))) {
    reservations.push_back(std::move(*reservation));
  }
  EXPECT_TRUE(Run(allocator.Reserve(1, ReserveAccess::kVolumeReserve)).has_value());
}

TEST_P(DamagedSpaceRecordTest, ConcurrentRequestsGetTheErrorForTheirOwnSize) {
  Format({.groups_per_region = 1, .group_count = 3});
  DamageRecord(superblock.GetRegionAddress(1));
  Allocator& allocator = StartSession().GetAllocator();
  std::vector<Reservation> reservations;
  while (Result<Reservation> reservation = Run(allocator.Reserve(1, ReserveAccess::kNone))) {
    reservations.push_back(std::move(*reservation));
  }
  // Only the first request would fit in the group of the damaged region.
  const std::vector<uint64_t> block_counts = {1, 2 * kBlocksPerGroup};
  std::map<uint64_t, int> error_codes;
  const auto reserve_blocks = [&](uint64_t block_count) -> Task<Status> {
    const Result<Reservation> reservation =
        co_await allocator.Reserve(block_count, ReserveAccess::kNone);
    error_codes[block_count] = reservation ? 0 : reservation.error().code;
    co_return Status();
  };
  ASSERT_OK(Run(ForEachConcurrently(block_counts, block_counts.size(), reserve_blocks)));
  EXPECT_EQ(error_codes[block_counts.front()], EIO);
  EXPECT_EQ(error_codes[block_counts.back()], ENOSPC);
}

TEST_P(DamagedSpaceRecordTest, PoolWithoutAnUndamagedRecordGivesEio) {
  Format({.group_count = 8});
  Allocator& allocator = StartSession().GetAllocator();
  DamageSectors(superblock.GetPoolAddress(FindLiveSlot().first, 0).sector,
                superblock.pool_record_count, GetParam());
  EXPECT_TRUE(HasErrorCode(Run(allocator.Reserve(kBlocksPerGroup, ReserveAccess::kNone)), EIO));
}

TEST_P(DamagedSpaceRecordTest, CommitWithMoreRunsThanTheAllocationLogLosesNoWrites) {
  Mount();
  const FileHandle handle = OpenFile("dirty").handle;
  // The device refuses every other block, so that each written block is a run of its own.
  device.intercept = [](const Command& command) {
    const bool is_refused =
        command.kind == Command::Kind::kWrite &&
        (command.GetSize() > kBlockSize || command.sector.GetValue() / kSectorsPerBlock % 2 == 0);
    return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  const Bytes data = GenerateBytes(kMaxTransferSize / 2);
  ASSERT_OK(Run(filesystem.Write(caller, handle, 0, data)));
  world.RunFor(superblock.GetHeartbeatInterval() / 10);
  const SlotIndex slot = FindLiveSlot().first;
  uint32_t used_record_count = 0;
  while (ReadRecord<PoolRecord>(superblock.GetPoolAddress(slot, used_record_count)).blocks.any()) {
    ++used_record_count;
  }
  DamageSectors(superblock.GetPoolAddress(slot, 0).sector, used_record_count, GetParam());
  ASSERT_OK(Run(filesystem.Sync(handle)));
  EXPECT_TRUE(ReadFile("dirty") == data);
  // The blocks that the data has left return to the bitmap once their record works again.
  device.intercept = nullptr;
  world.RunFor(2 * superblock.lease_period);
  FillVolume();
  world.RunFor(superblock.lease_period);
  EXPECT_LT(ReadRecord<Slot>(Superblock::GetSlotAddress(slot)).pool_block_count,
            data.size() / kBlockSize / 2);
  ExpectCleanVolume();
}

INSTANTIATE_TEST_SUITE_P(Readable, DamagedSpaceRecordTest, testing::Bool());

}  // namespace
}  // namespace diskbound
