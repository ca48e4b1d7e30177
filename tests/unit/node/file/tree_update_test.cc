#include "node/file/tree_update.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

// Updates the tree of a garbage inode, and compares it with a flat copy of the contents.
class TreeUpdateTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint64_t kBlockCount = 200;

  void SetUp() override {
    Format({.extent_node_capacity = 4, .group_count = 8});
    session = &StartSession();
    ASSERT_OK(Run(session->Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(
          id, co_await AddGarbageInode(*session, transaction, {}, ReserveAccess::kNone));
      co_return co_await session->GetAllocator().ConsumeInPoolRecords(transaction);
    })));
    node->files.AddHandle(id, O_RDONLY);
  }

  ExtentList WriteBlocks(BlockRange range) {
    const Bytes data = GenerateBytes((range.end - range.begin) * kBlockSize);
    std::ranges::copy(data, &expected[range.begin * kBlockSize]);
    std::fill(is_present.begin() + range.begin, is_present.begin() + range.end, true);
    Reservation reservation(session->GetAllocator());
    ExtentList extents;
    BlockWriter writer(*session, reservation, Priority::kData, extents);
    writer.Add(range.begin, data);
    CHECK(Run(writer.WriteAll()));
    std::ranges::sort(extents, {}, &Extent::file_block);
    return extents;
  }

  void UpdateTree(ExtentList added, BlockRange removed) {
    std::fill_n(&expected[removed.begin * kBlockSize], (removed.end - removed.begin) * kBlockSize,
                0);
    std::fill(is_present.begin() + removed.begin, is_present.begin() + removed.end, false);
    Reservation reservation(session->GetAllocator());
    TreeUpdate update(*session, node->data, InodeId(), reservation);
    ASSERT_OK(Run(update.Build(inode, std::move(added), removed)));
    ASSERT_OK(Run(session->Run([&](Transaction& transaction) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await transaction.Read<Inode>(id.GetAddress()));
      CO_RETURN_IF_ERROR(co_await update.AddTo(transaction, inode));
      transaction.Write(id.GetAddress(), Inode{.extents = inode.extents});
      co_return Status();
    })));
    Bytes contents(expected.size());
    ASSERT_OK(Run(node->data.Read(inode.extents, 0, contents)));
    ASSERT_TRUE(contents == expected);
    ASSERT_EQ(inode.block_count, std::ranges::count(is_present, true));
  }

  Session* session = nullptr;
  InodeId id;
  Inode inode;
  Bytes expected = Bytes(kBlockCount * kBlockSize);
  std::array<bool, kBlockCount> is_present{};
};

using ExtentRootTest = SimulatedVolumeTest;

TEST_F(ExtentRootTest, FifthExtentNeedsANodeOnlyFrom64GiBOn) {
  constexpr uint64_t kLimit = uint64_t{64} << 30;
  Format({.group_count = 8});
  ASSERT_OK(Run(filesystem.Mount()));
  const Bytes data = GenerateBytes(kBlockSize);
  for (const uint64_t last_offset : {kLimit - kBlockSize, kLimit, kMaxFileSize - kBlockSize}) {
    const std::string name = std::to_string(last_offset);
    for (uint64_t index = 0; index < Inode::kMaxExtentCount; ++index) {
      ASSERT_OK(WriteFile(name, data, last_offset - 2 * index * kBlockSize));
    }
    const auto stored = ReadRecord<Inode>(OpenFile(name).attributes.id.GetAddress());
    EXPECT_EQ(stored.extents.size(), last_offset < kLimit ? Inode::kMaxExtentCount : 1);
    EXPECT_EQ(ReadFile(name, last_offset), data);
  }
  ExpectCleanVolume();
}

TEST_F(TreeUpdateTest, TreeGrowsInHeightAndAHoleRemovesIt) {
  for (uint64_t block(0); block < 60; block += 2) {
    ASSERT_NO_FATAL_FAILURE(UpdateTree(WriteBlocks({block, block + 1}), {}));
  }
  EXPECT_EQ(inode.extents.front().height, 2);
  UpdateTree({}, {0, kBlockCount});
  EXPECT_THAT(inode.extents, testing::IsEmpty());
  ExpectCleanVolume();
}

TEST_F(TreeUpdateTest, RandomOverwritesAndHolesLeakNoBlock) {
  for (int step = 0; step < 100; ++step) {
    const uint64_t begin = process.GenerateRandom(kBlockCount);
    const BlockRange range = {begin, std::min(kBlockCount, begin + 1 + process.GenerateRandom(12))};
    ASSERT_NO_FATAL_FAILURE(step % 4 == 3 ? UpdateTree({}, range)
                                          : UpdateTree(WriteBlocks(range), {}));
  }
  ExpectCleanVolume();
}

}  // namespace
}  // namespace diskbound
