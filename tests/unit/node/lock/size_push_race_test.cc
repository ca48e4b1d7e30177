// Writes that overlap another write's push of the size.
#include "node/file/locked_inode.h"
#include "support/key_fixture.h"

namespace diskbound {
namespace {

// `first_` has the file open, and serves each push slowly.
class SizePushRaceTest : public KeyFixture {
 protected:
  void ExpectWriteWaitsForGrowthBy(Filesystem& extender) {
    constexpr uint64_t kSize = 100;
    const Bytes data = {'x'};
    OpenFile(first_, O_RDONLY);
    const FileHandle handle = OpenFile(second_, O_WRONLY);
    const FileHandle extender_handle = OpenFile(extender, O_WRONLY);
    first_hooks_.size_delay = kHeartbeatInterval;
    const auto growth =
        world_.Start(process_, extender.Write(root_, extender_handle, kSize - 1, data));
    ASSERT_TRUE(world_.RunUntil([&] { return ReadStoredInode().size == kSize; }, kLeasePeriod));
    ASSERT_OK(Run(second_.Write(root_, handle, kSize / 2, data)));
    EXPECT_GT(first_hooks_.sizes[file_], kSize / 2);
    ASSERT_TRUE(world_.RunUntil([&] { return growth->has_value(); }, kLeasePeriod));
    EXPECT_EQ(first_hooks_.sizes[file_], kSize);
  }

  SimulatedDevice third_device_{lun_, process_, "third"};
  Filesystem third_{process_, third_device_, process_, "third"};
};

TEST_P(SizePushRaceTest, WriteWaitsForThePushOfItsNodesGrowth) {
  ExpectWriteWaitsForGrowthBy(second_);
}

TEST_P(SizePushRaceTest, WriteWaitsForThePushOfAPeersGrowth) {
  ASSERT_OK(Run(third_.Mount()));
  ExpectWriteWaitsForGrowthBy(third_);
}

TEST_P(SizePushRaceTest, CommitBeforeThePushHasEndedLeavesThePushDue) {
  const Bytes data = {'x'};
  ASSERT_OK(Run(third_.Mount()));
  OpenFile(first_, O_RDONLY);
  const FileHandle handle = OpenFile(second_, O_WRONLY);
  first_hooks_.size_delay = kHeartbeatInterval;
  world_.Start(process_, third_.Write(root_, OpenFile(third_, O_WRONLY), 99, data));
  ASSERT_TRUE(world_.RunUntil([&] { return ReadStoredInode().size == 100; }, kLeasePeriod));
  // The second node requests the lock, which the third releases by a commit.
  ASSERT_TRUE(IsSizePushPending(ReadStoredInode().size_change_count));
  ASSERT_OK(Run(second_.Write(root_, handle, 50, data)));
  EXPECT_EQ(first_hooks_.sizes[file_], 100);
}

// Bug 1522.
TEST_P(SizePushRaceTest, HandoversAtAConstantSizeRecallNoKey) {
  const Bytes data = {'x'};
  ASSERT_OK(Run(third_.Mount()));
  ASSERT_OK(Run(Truncate(second_, 100)));
  OpenFile(first_, O_RDONLY);
  const auto update_file = [&](Filesystem& node) {
    const FileHandle handle = OpenFile(node, O_RDWR);
    ASSERT_OK(Run(node.Write(root_, handle, 0, data)));
    ASSERT_OK(Run(node.Sync(handle)));
    node.Release(handle);
  };
  update_file(third_);
  const size_t size_read_count = first_hooks_.size_read_count;
  for (Filesystem* const node : {&second_, &third_, &second_}) {
    update_file(*node);
  }
  EXPECT_EQ(first_hooks_.size_read_count, size_read_count);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizePushRaceTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
