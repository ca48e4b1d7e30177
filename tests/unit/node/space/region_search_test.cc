// Allocation reuses freed regions, so a thin LUN maps little more than the peak use.
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class RegionReuseTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint32_t kRegionSize = 64;
  static constexpr uint64_t kGroupCount = uint64_t{256} * kRegionSize;

  void SetUp() override {
    lun.GetStore() = SectorStore(2 * kGroupCount * kBlocksPerGroup * kSectorsPerBlock);
    Format({.groups_per_region = kRegionSize, .group_count = kGroupCount});
  }

  // Allocates `group_count` groups' worth of blocks without writing them. `file` is as for
  // Reservation::SetFile.
  Task<Result<GroupMasks>> AllocateBlocks(Session& session, uint64_t group_count,
                                          BlockNumber file) {
    GroupMasks masks;
    for (uint64_t index = 0; index < group_count; ++index) {
      CO_ASSIGN_OR_RETURN(Reservation reservation, co_await session.GetAllocator().Reserve(
                                                       kBlocksPerGroup, ReserveAccess::kNone));
      reservation.SetFile(file, file == kNoBlock ? 0 : kMinLargeFileSize);
      std::vector<BlockRun> runs;
      while (reservation.GetCount() > 0) {
        const BlockRun run = runs.emplace_back(reservation.TakeRun(kBlocksPerGroup));
        CO_RETURN_IF_ERROR(AddBlocks(superblock, run.block, run.count, masks));
      }
      CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
        for (const BlockRun& run : runs) {
          Allocator::Consume(transaction, run);
        }
        co_return co_await session.GetAllocator().ConsumeInPoolRecords(transaction);
      }));
    }
    co_return masks;
  }

  // Replaces the oldest of `file_count` files until each has been replaced three times. Returns
  // the number of groups that have been used. Each free is split into `part_count` transactions.
  size_t CountUsedGroups(size_t file_count, uint64_t groups_per_file, size_t part_count) {
    Session& session = StartSession();
    std::deque<GroupMasks> files;
    std::set<uint64_t> used_groups;
    for (size_t index = 0; index < 4 * file_count; ++index) {
      const BlockNumber file = part_count == 1 ? BlockNumber(index + 1) : kNoBlock;
      const Result<GroupMasks> blocks = Run(AllocateBlocks(session, groups_per_file, file));
      EXPECT_THAT(blocks, Succeeds());
      files.push_back(blocks.value());
      for (const auto& [group, mask] : files.back()) {
        used_groups.insert(group);
      }
      for (size_t part = 0; files.size() > file_count && part < part_count; ++part) {
        const size_t size = kBlocksPerGroup / part_count;
        GroupMasks masks = files.front();
        for (auto& [group, mask] : masks) {
          mask &= ~BlockMask() >> (kBlocksPerGroup - size) << (part * size);
        }
        std::erase_if(masks, [](const auto& pair) { return pair.second.none(); });
        EXPECT_THAT(Run(session.Run([&](Transaction& transaction) {
                      return FreeUsedBlocks(session.GetRunner(), transaction, masks);
                    })),
                    Succeeds());
      }
      if (files.size() > file_count) {
        files.pop_front();
      }
    }
    return used_groups.size();
  }
};

TEST_F(RegionReuseTest, LargeFilesStayWithinThePeakUse) {
  EXPECT_LT(CountUsedGroups(/*file_count=*/50, /*groups_per_file=*/16, /*part_count=*/1),
            1.3 * 816);
}

TEST_F(RegionReuseTest, SmallFilesStayWithinThePeakUse) {
  EXPECT_LT(CountUsedGroups(/*file_count=*/50, /*groups_per_file=*/16, /*part_count=*/2),
            1.3 * 816);
}

}  // namespace
}  // namespace diskbound
