// Whole groups move through region maps, and many groups share one pool record.
#include "node/space/region_map.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class RegionMapTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint32_t kRegionSize = 32;
  static constexpr uint64_t kGroupCount = 4 * kFirstMappedGroup;
  // A mapped group and its region.
  static constexpr uint64_t kGroup = kGroupCount - 1;
  static constexpr uint64_t kRegion = kGroup / kRegionSize;

  void SetUp() override { Format({.groups_per_region = kRegionSize, .group_count = kGroupCount}); }

  // Appends `mebibyte_count` MiB to each of the new files `names`, alternating between them.
  void WriteLargeFiles(const std::vector<std::string>& names, uint64_t mebibyte_count) {
    std::vector<FileHandle> handles;
    handles.reserve(names.size());
    for (const std::string& name : names) {
      handles.push_back(OpenFile(name).handle);
    }
    for (uint64_t index = 0; index < mebibyte_count; ++index) {
      for (const FileHandle handle : handles) {
        ASSERT_OK(Run(filesystem.Write(caller, handle, index * data.size(), data)));
      }
    }
    for (const FileHandle handle : handles) {
      ASSERT_OK(Run(filesystem.Sync(handle)));
      filesystem.Release(handle);
    }
  }
  void DeleteFile(const std::string& name) {
    ASSERT_OK(Run(filesystem.Unlink(caller, {superblock.GetRootInode(), name})));
    world.RunFor(superblock.lease_period);
  }
  Region ReadRegion(uint64_t region) {
    return ReadRecord<Region>(superblock.GetRegionAddress(region));
  }
  // The mapped groups that have ever been split between owners.
  size_t CountSplitGroups() {
    size_t count = 0;
    for (uint64_t group = 0; group < kGroupCount; ++group) {
      const bool has_record = ReadRegion(group / kRegionSize).HasGroupRecord(group % kRegionSize);
      count += IsMappedGroup(superblock, group) && has_record ? 1 : 0;
    }
    return count;
  }
  // Marks every block as allocated, without an owner. No mapped group gets a record.
  void OccupyVolume() {
    for (uint64_t first = 0; first < kGroupCount; first += kRegionSize) {
      Region region = {.initialized_group_count = kRegionSize};
      for (uint64_t group = first; group < first + kRegionSize; ++group) {
        if (IsMappedGroup(superblock, group)) {
          region.unwritten_groups.set(group - first);
        } else {
          WriteRecord(superblock.GetGroupAddress(group), Group{~BlockMask()});
        }
      }
      WriteRecord(superblock.GetRegionAddress(first / kRegionSize), region);
    }
  }
  Status FreeMasks(Session& session, const GroupMasks& masks) {
    return Run(session.GetRunner().Run([&](Transaction& transaction) {
      return FreeBlocks(session.GetRunner(), transaction, masks);
    }));
  }

  const Bytes data = GenerateBytes(kMaxTransferSize);
};

TEST_F(RegionMapTest, LargeFileNeedsFewerAllocationCommandsThanItHasGroups) {
  ASSERT_OK(Run(filesystem.Mount()));
  WriteLargeFiles({"first"}, 64);
  world.RunFor(superblock.GetHeartbeatInterval());
  size_t command_count = 0;
  device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
    if (command.kind == Command::Kind::kCompareAndWrite) {
      const Bytes body =
          DecodeRecord(CopySector(command.source), superblock.volume_key, command.sector)
              .value()
              .body;
      command_count +=
          HasType<Group>(body) || HasType<Region>(body) || HasType<PoolRecord>(body) ? 1 : 0;
    }
    return std::nullopt;
  };
  WriteLargeFiles({"second"}, 128);
  ExpectCleanVolume();
  ASSERT_OK(Run(filesystem.Unlink(caller, {superblock.GetRootInode(), "second"})));
  world.RunFor(superblock.lease_period / 2);
  // The root and the first file.
  EXPECT_EQ(Run(filesystem.GetSpaceStatistics()).value().inode_count, 2);
  EXPECT_LT(command_count, 32);
  ExpectCleanVolume();
}

TEST_F(RegionMapTest, ConcurrentLargeFilesShareFewGroups) {
  ASSERT_OK(Run(filesystem.Mount()));
  WriteLargeFiles({"first"}, 32);
  world.RunFor(superblock.GetHeartbeatInterval());
  WriteLargeFiles({"kept", "deleted"}, 60);
  DeleteFile("deleted");
  EXPECT_LT(CountSplitGroups(), 10);
  EXPECT_TRUE(ReadFile("kept", 59 * data.size()) == data);
  ExpectCleanVolume();
}

TEST_F(RegionMapTest, EmptyRecordOfAnUnwrittenGroupOffersNoBlocks) {
  OccupyVolume();
  // As an aborted initialization of format 1 leaves it.
  WriteRecord(superblock.GetGroupAddress(kGroup - 1), Group());
  Session& session = StartSession();
  ASSERT_OK(FreeMasks(session, {{kGroup, BlockMask(1)}}));
  DamageMap damage;
  GroupSearch search(session.GetRunner(), damage, kGroupCount);
  const auto candidates = Run(search.Find(UINT64_MAX, kGroupCount, /*trusts_hints=*/false)).value();
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates.front().group, kGroup);
  ASSERT_OK(FreeMasks(session, {{kGroup - 1, BlockMask(1)}}));
  EXPECT_EQ(ReadRecord<Group>(superblock.GetGroupAddress(kGroup - 1)).allocated, ~BlockMask(1));
}

TEST_F(RegionMapTest, FullPoolTakesNothingFromTheEmptyRecordOfItsOwnUnwrittenGroup) {
  for (uint64_t group = 0; group < kGroupCount; ++group) {
    if (IsMappedGroup(superblock, group)) {
      WriteRecord(superblock.GetGroupAddress(group), Group());
    }
  }
  Session& session = StartSession();
  Allocator& allocator = session.GetAllocator();
  world.RunFor(2 * superblock.GetHeartbeatInterval());
  Reservation reservation =
      Run(allocator.Reserve(100 * kBlocksPerGroup, ReserveAccess::kNone)).value();
  reservation.SetFile(BlockNumber(1), kMaxTransferSize);
  const BlockRun consumed = reservation.TakeRun(2);
  ASSERT_TRUE(IsMappedGroup(superblock, superblock.GetGroup(consumed.block)));
  ASSERT_OK(Run(session.Run(
      [&](Transaction& transaction) -> Task<Status> {
        Allocator::Consume(transaction, consumed);
        return allocator.ConsumeInPoolRecords(transaction);
      },
      Visibility::kInternal)));
  reservation.Release();
  Reservation rest = Run(allocator.Reserve(100 * kBlocksPerGroup, ReserveAccess::kNone)).value();
  while (rest.GetCount() > 0) {
    ASSERT_NE(rest.TakeRun(kBlocksPerGroup).block, consumed.block);
  }
}

TEST_F(RegionMapTest, AbortedCreationLeavesTheGroupUnwritten) {
  OccupyVolume();
  Session& session = StartSession();
  DamageSectors(superblock.GetRegionAddress(kRegion).sector, 1, /*is_readable=*/true);
  EXPECT_TRUE(IsDamage(FreeMasks(session, {{kGroup, BlockMask(1)}})));
  device.intercept = nullptr;
  ASSERT_OK(FreeMasks(session, {{kGroup, BlockMask(1)}}));
  EXPECT_TRUE(ReadRegion(kRegion).HasGroupRecord(kGroup % kRegionSize));
}

TEST_F(RegionMapTest, EmptyGroupMovesToTheMapWithAFullBitmap) {
  OccupyVolume();
  Session& session = StartSession();
  ASSERT_OK(FreeMasks(session, {{kGroup, BlockMask(1)}}));
  ASSERT_OK(FreeMasks(session, {{kGroup - 1, ~BlockMask()}, {kGroup, ~BlockMask(1)}}));
  EXPECT_EQ(ReadRegion(kRegion).free_groups.count(), 2);
  EXPECT_TRUE(ReadRecord<Group>(superblock.GetGroupAddress(kGroup)).allocated.all());
  EXPECT_TRUE(IsDamage(FreeMasks(session, {{kGroup, ~BlockMask()}})));
}

TEST_F(RegionMapTest, SmallRequestSplitsTheLastWholeGroupOfARegionThatWasFull) {
  OccupyVolume();
  Session& session = StartSession();
  ASSERT_TRUE(ReadRegion(kRegion).is_full);
  ASSERT_OK(FreeMasks(session, {{kGroup, ~BlockMask()}}));
  DamageMap damage;
  GroupSearch search(session.GetRunner(), damage, kGroupCount);
  PoolRecords records(session.GetRunner(), SlotIndex(3));
  AllocationPool pool(session.GetRunner(), records, damage);
  EXPECT_EQ(Run(pool.Grow(Run(search.Find(5, 1, /*trusts_hints=*/true)).value(), 5)).value(), 5);
  EXPECT_TRUE(ReadRegion(kRegion).free_groups.none());
  EXPECT_EQ(ReadRecord<Group>(superblock.GetGroupAddress(kGroup)).allocated.count(), 5);
}

TEST_F(RegionMapTest, LargeFilesReuseLargeGapsAndSmallFilesReuseScatteredBlocks) {
  constexpr uint64_t kLargeGapGroup = kGroup - 3;
  constexpr uint64_t kSmallGapGroup = kGroup - 2;
  constexpr uint64_t kScatteredGroup = kGroup - 1;
  BlockMask scattered_blocks;
  for (size_t index = 0; index < 16; ++index) {
    scattered_blocks |= BlockMask(0xff) << (64 * index);
  }
  OccupyVolume();
  Session& session = StartSession();
  ASSERT_OK(FreeMasks(session, {{kLargeGapGroup, ~BlockMask() << 300},
                                {kSmallGapGroup, ~BlockMask() << 724},
                                {kScatteredGroup, scattered_blocks},
                                {kGroup, ~BlockMask()}}));
  DamageMap damage;
  GroupSearch search(session.GetRunner(), damage, kGroupCount);
  auto candidates = Run(search.FindReusableGroups()).value();
  ASSERT_EQ(candidates.size(), 2);
  EXPECT_EQ(candidates[0].group, kLargeGapGroup);
  EXPECT_EQ(candidates[1].group, kScatteredGroup);

  candidates.push_back({.group = kRegion * kRegionSize, .is_region_map = true});
  PoolRecords records(session.GetRunner(), SlotIndex(3));
  AllocationPool pool(session.GetRunner(), records, damage);
  ASSERT_EQ(Run(pool.Grow(candidates, 3 * kBlocksPerGroup)).value(),
            724 + scattered_blocks.count() + kBlocksPerGroup);
  EXPECT_EQ(pool.GetFragmentCount(), scattered_blocks.count());
  EXPECT_EQ(superblock.GetGroup(pool.Take(8).block), kScatteredGroup);
  EXPECT_EQ(superblock.GetGroup(pool.Take(32, /*large_file=*/BlockNumber(1)).block),
            kLargeGapGroup);
}

TEST_F(RegionMapTest, RefusedMapFailsNoRefillAndIsNotOfferedAgain) {
  OccupyVolume();
  Session& session = StartSession();
  ASSERT_OK(FreeMasks(session, {{kGroup, ~BlockMask()}}));
  DamageSectors(superblock.GetRegionAddress(kRegion).sector, 1, /*is_readable=*/true);
  DamageMap damage;
  GroupSearch search(session.GetRunner(), damage, kGroupCount);
  PoolRecords records(session.GetRunner(), SlotIndex(3));
  AllocationPool pool(session.GetRunner(), records, damage);
  const auto candidates = Run(search.Find(kBlocksPerGroup, 1, /*trusts_hints=*/true)).value();
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(Run(pool.Grow(candidates, kBlocksPerGroup)).value_or(1), 0);
  EXPECT_TRUE(Run(search.Find(kBlocksPerGroup, 1, /*trusts_hints=*/true)).value().empty());
}

TEST_F(RegionMapTest, RefusedRegionsAreSkipped) {
  ASSERT_OK(Run(filesystem.Mount()));
  WriteLargeFiles({"first"}, 32);
  DamageSectors(superblock.GetRegionAddress(kFirstMappedGroup / kRegionSize).sector, kRegion,
                /*is_readable=*/true);
  WriteLargeFiles({"second"}, 128);
  EXPECT_GT(refusal_count, 0);
  ExpectCleanVolume();
}

TEST_F(RegionMapTest, DamagedRecordOfTheWholePoolLosesNoWrites) {
  ASSERT_OK(Run(filesystem.Mount()));
  WriteLargeFiles({"first"}, 128);
  world.RunFor(superblock.GetHeartbeatInterval());
  WriteLargeFiles({"second"}, 32);
  DamageSectors(superblock.GetPoolAddress(SlotIndex(0), 0).sector, kSectorsPerBlock,
                /*is_readable=*/false);
  WriteLargeFiles({"third", "fourth"}, 70);
  EXPECT_GT(refusal_count, 0);
  EXPECT_TRUE(ReadFile("fourth", 69 * data.size()) == data);
  ExpectCleanVolume();
}

}  // namespace
}  // namespace diskbound
