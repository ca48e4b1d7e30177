// A data write without a reply is repeated to other blocks, and its first blocks are reusable only
// after a drain. These tests show the effects on a full volume, with and without a drain.
// They have no reservations, with which a key rotation would drain a lost path.
#include <gtest/gtest-spi.h>

#include "node/space/reserves.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

// The parameter is `supports_drain`.
class UnansweredWriteSpaceTest : public testing::TestWithParam<bool> {
 protected:
  static SimulatedClusterOptions GetClusterOptions() {
    SimulatedClusterOptions options;
    options.node_count = 2;
    options.format.group_count = 1;
    options.lun.has_reservations = false;
    options.lun.supports_drain = GetParam();
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    opener = &CreateFile(cluster, 0, {root, "file"}, 0);
  }

  void FillVolume() {
    const Operation& filler = CreateFile(cluster, 0, {root, "filler"}, 0);
    const Operation append = {.type = kWrite, .opener = &filler, .size = 16 * kBlockSize};
    while (cluster.Run(0, append).error == 0) {
    }
    CloseFile(cluster, filler);
    int error = 0;
    for (int index = 0; error == 0; ++index) {
      error =
          cluster.Run(0, {.type = kMakeDirectory, .entry = {root, std::to_string(index)}}).error;
    }
    ASSERT_EQ(error, ENOSPC);
  }

  // Node 0 buffers a write of `block_count` blocks, which reserves nearly all available blocks.
  void WriteLastBlocks(uint64_t block_count) {
    constexpr uint64_t kMetadataBlockCount = 8;
    CloseFile(cluster, CreateFile(cluster, 0, {root, "removed"},
                                  (block_count + kMetadataBlockCount) * kBlockSize));
    ASSERT_NO_FATAL_FAILURE(FillVolume());
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "removed"}}).error, 0);
    const Operation append = {.type = kWrite, .opener = opener, .size = block_count * kBlockSize};
    ASSERT_EQ(cluster.Run(0, append).error, 0);
  }

  // Returns the errno of a sync during which the first `max_count` block writes get no reply.
  int SyncWithLostReplies(uint64_t max_count) {
    const SectorNumber first_sector = GetFirstSector(cluster.GetSuperblock().GetFirstBlock(0));
    uint64_t lost_count = 0;
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kWrite && command.sector >= first_sector &&
          lost_count < max_count) {
        plan.is_reply_lost = true;
        ++lost_count;
      }
    };
    const int error = cluster.Run(0, {.type = kSync, .opener = opener}).error;
    cluster.GetHooks().intercept_command = nullptr;
    EXPECT_GT(lost_count, 0);
    return error;
  }

  // Expects that `error` is 0. Without a drain that fails, and `error` must be `known_error`.
  static void ExpectSuccess(int error, int known_error) {
    if (GetParam()) {
      EXPECT_EQ(error, 0);
      return;
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, 0), "error");
    EXPECT_EQ(error, known_error);
  }

  SimulatedCluster cluster{1, GetClusterOptions()};
  const InodeId root = cluster.GetRoot();
  const Operation* opener = nullptr;
};

// Bug 1251: node 0 keeps the write lock while it has no blocks for the second attempt.
TEST_P(UnansweredWriteSpaceTest, OpenBugPeerTimesOutWithoutDrain) {
  constexpr uint64_t kBlockCount = 2 * kMaxExtentBlockCount;
  ASSERT_NO_FATAL_FAILURE(WriteLastBlocks(kBlockCount));
  ExpectSuccess(SyncWithLostReplies(/*max_count=*/2), ENOSPC);
  const Operation request = {.type = kGetAttributes, .inode = opener->inode};
  ExpectSuccess(cluster.Run(1, request).error, ETIMEDOUT);

  // The write is committed once space has been freed.
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "filler"}}).error, 0);
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = opener}).error, 0);
  EXPECT_EQ(cluster.Run(1, request).attributes.size, kBlockCount * kBlockSize);
}

// Bug 1252: each further attempt takes a block from the reserves.
TEST_P(UnansweredWriteSpaceTest, OpenBugRetriesExhaustVolumeReserveWithoutDrain) {
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  ASSERT_OK(cluster.WaitUntil([&] { return !cluster.GetNode(1).IsRunning(); },
                              cluster.GetLeasePeriod(), "the unmount"));
  for (const char* name : {"user.first", "user.second"}) {
    const Operation request = {
        .type = kSetExtendedAttribute, .inode = root, .size = 8, .attribute_name = name};
    ASSERT_EQ(cluster.Run(0, request).error, 0);
  }
  ASSERT_NO_FATAL_FAILURE(WriteLastBlocks(4));
  ExpectSuccess(SyncWithLostReplies(kNodeReserveSize + kGroupReserveSize), ENOSPC);

  ASSERT_OK(cluster.MountAll());
  const auto remove_attribute = [&](const char* name) {
    return cluster.Run(1, {.type = kRemoveExtendedAttribute, .inode = root, .attribute_name = name})
        .error;
  };
  ExpectSuccess(remove_attribute("user.first"), ENOSPC);

  // Deleting a file needs no block, and restores the reserve.
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "filler"}}).error, 0);
  EXPECT_EQ(remove_attribute("user.second"), 0);
}

INSTANTIATE_TEST_SUITE_P(SupportsDrain, UnansweredWriteSpaceTest, testing::Bool(),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace diskbound
