// Transactions that free blocks of many groups: their pacing, and a peer's change of one group.
#include "node/space/bitmap.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

class LargeFreeTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint32_t kGroupCount = 16;
  static constexpr size_t kFreedBit = 10;
  static constexpr uint64_t kContendedGroup = 3;

  void SetUp() override {
    Format({.groups_per_region = kGroupCount, .group_count = kGroupCount});
    // The session's pool stays empty, because the volume is full when it starts.
    WriteRecord(superblock.GetRegionAddress(0), Region{.initialized_group_count = kGroupCount});
    WriteGroups(~BlockMask());
    runner = &StartSession().GetRunner();
    WriteGroups(allocated);
  }
  void WriteGroups(const BlockMask& mask) {
    for (uint64_t group = 0; group < kGroupCount; ++group) {
      WriteRecord(superblock.GetGroupAddress(group), Group{mask});
    }
  }
  // Frees kFreedBit of each group. kContendedGroup gets `peer_mask` just before its first intent.
  Status FreeBesidePeer(std::optional<BlockMask> peer_mask, bool is_paced = false) {
    GroupMasks masks;
    for (uint64_t group = 0; group < kGroupCount; ++group) {
      masks[group].set(kFreedBit);
    }
    const RecordAddress address = superblock.GetGroupAddress(kContendedGroup);
    device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
      if (command.kind == Command::Kind::kCompareAndWrite &&
          PeekRecordType(CopySector(command.source)) == Group::kType) {
        EXPECT_TRUE(group_images.insert(CopySector(command.source)).second);
        send_times.insert(world.Now());
        if (command.sector == address.sector && peer_mask) {
          WriteRecord(address, Group{*std::exchange(peer_mask, std::nullopt)});
        }
      }
      return std::nullopt;
    };
    Status status = Run(runner->Run([&](Transaction& transaction) {
      if (is_paced) {
        transaction.SetPaced();
      }
      return FreeBlocks(*runner, transaction, masks);
    }));
    device.intercept = nullptr;
    return status;
  }
  BlockMask ReadContendedGroup() {
    return ReadRecord<Group>(superblock.GetGroupAddress(kContendedGroup)).allocated;
  }

  const BlockMask allocated = ~BlockMask() >> 512;
  TransactionRunner* runner = nullptr;
  std::set<Sector> group_images;
  std::set<Instant> send_times;
};

TEST_F(LargeFreeTest, ConflictRepeatsOnlyOneIntentAndKeepsThePeersChange) {
  BlockMask peer_mask = BlockMask(allocated).reset(20).set(600);
  ASSERT_OK(FreeBesidePeer(peer_mask));
  EXPECT_EQ(ReadContendedGroup(), peer_mask.reset(kFreedBit));
  EXPECT_EQ(group_images.size(), kGroupCount + 1);
}

TEST_F(LargeFreeTest, BlockThatThePeerHasFreedIsNotFreedAgain) {
  EXPECT_TRUE(IsDamage(FreeBesidePeer(BlockMask(allocated).reset(kFreedBit))));
}

TEST_F(LargeFreeTest, ImageDoesNotRepeatAfterAPeersRollback) {
  ASSERT_OK(FreeBesidePeer(allocated));
  EXPECT_EQ(ReadContendedGroup(), BlockMask(allocated).reset(kFreedBit));
}

TEST_F(LargeFreeTest, PacedTransactionSendsOneIntentAtATime) {
  ASSERT_OK(FreeBesidePeer(std::nullopt, /*is_paced=*/true));
  EXPECT_EQ(send_times.size(), kGroupCount);
}

}  // namespace
}  // namespace diskbound
