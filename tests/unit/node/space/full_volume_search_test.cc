// A large volume that is full is not searched.
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using FullLargeVolumeTest = SimulatedVolumeTest;

TEST_F(FullLargeVolumeTest, ReadsNoRegionUntilTheCountersShowAFreeBlock) {
  constexpr uint64_t kRegionCount = 1100;
  lun.GetStore() = SectorStore(2 * kRegionCount * kBlocksPerGroup * kSectorsPerBlock);
  Format({.groups_per_region = 1, .group_count = kRegionCount});
  for (uint64_t region = 0; region < kRegionCount; ++region) {
    WriteRecord(superblock.GetRegionAddress(region), Region{1, /*is_full=*/true});
    WriteRecord(superblock.GetGroupAddress(region), Group{~BlockMask()});
  }
  const RecordAddress slot_address = Superblock::GetSlotAddress(SlotIndex(0));
  auto slot = ReadRecord<Slot>(slot_address);
  slot.closed_journal_usage.block_count =
      superblock.GetCapacity(kRegionCount) - GetVolumeReserveSize(kRegionCount);
  WriteRecord(slot_address, slot);
  size_t read_count = 0;
  device.intercept = [&](const Command& command) {
    read_count += command.sector == superblock.GetRegionAddress(0).sector ? 1 : 0;
    return std::nullopt;
  };
  Session& session = StartSession();
  const auto reserve_block = [&] {
    return Run(session.GetAllocator().Reserve(1, ReserveAccess::kNodeReserve));
  };
  EXPECT_TRUE(HasErrorCode(reserve_block(), ENOSPC));
  EXPECT_EQ(read_count, 0);
  ASSERT_OK(Run(session.Run([&](Transaction& transaction) {
    return FreeUsedBlock(session.GetRunner(), transaction, superblock.GetFirstBlock(700) + 5);
  })));
  EXPECT_TRUE(reserve_block());
}

}  // namespace
}  // namespace diskbound
