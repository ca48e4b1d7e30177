// A node empties the pin lists of a slot whose owner has left.
#include "base/coverage.h"
#include "format/slot_area.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class AbandonedPinListTest : public NodePairTest {
 protected:
  InodeId CreatePinnedFile(Filesystem& node) {
    const InodeId directory = node.GetSuperblock().GetRootInode();
    const OpenedFile file = Run(node.CreateUnnamed(root_, directory, 0644, O_RDWR)).value();
    CHECK(Run(Append(node, file.handle, "contents")));
    CHECK(Run(node.Allocate(root_, file.handle, {.size = 1, .keeps_file_size = true})));
    return file.attributes.id;
  }
};

TEST_P(AbandonedPinListTest, DelayedNodeLeavesTheUnnamedFileOfTheNextOwnerPinned) {
  const SectorNumber list_sector =
      GetPinListAddress(first_.GetSuperblock(), SlotIndex(1), 0).sector;
  bool is_delayed = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == list_sector && command.data.size() < kPinListCount * kSectorSize &&
        !std::exchange(is_delayed, true)) {
      plan.request_delay = 8s;
    }
  });
  CreatePinnedFile(second_);
  ASSERT_OK(Run(second_.Unmount()));
  for (const Instant deadline = world_.Now() + kLeasePeriod; !is_delayed; world_.RunFor(10ms)) {
    ASSERT_LT(world_.Now(), deadline);
  }
  SimulatedDevice device(lun_, process_, "third");
  Filesystem third(process_, device, process_, "third");
  EXPECT_THAT(Run(third.Mount()), Succeeds());
  world_.RunFor(1s);
  const InodeId id = CreatePinnedFile(third);
  world_.RunFor(kLeasePeriod);
  EXPECT_THAT(Run(third.Link(root_, id, MakeName("file"))), Succeeds());
  EXPECT_EQ(ReadText(first_, "file"), "contents");
  process_.Crash();
}

// Bug 3862. The same link results if the inode moves to another list after the read of the head.
TEST_P(AbandonedPinListTest, LinkToARecordOutsideTheListDoesNotEndTheNode) {
  const SectorNumber sector = CreatePinnedFile(second_).GetAddress().sector;
  ASSERT_OK(Run(first_.Unmount()));
  ASSERT_OK(Run(second_.Unmount()));
  const Superblock superblock = first_.GetSuperblock();
  const RecordImage original = VolumeView(lun_.GetStore(), superblock).ReadImage(sector).value();
  Inode inode = DecodeBody<Inode>(original.body).value();
  ASSERT_TRUE(IsPinned(inode));
  inode.pin_links.previous_sector = GetPinListAddress(superblock, SlotIndex(2), 0).sector;
  RecordImage moved = original;
  moved.body = EncodeBody(inode);
  lun_.GetStore().Write(sector, EncodeRecord(moved, superblock.volume_key, sector));
  TakeBranchCounts();
  ASSERT_OK(Run(first_.Mount()));
  world_.RunFor(kLeasePeriod);
  EXPECT_GT(TakeBranchCounts()["orphans.pin_link_not_loaded"], 0);
  lun_.GetStore().Write(sector, EncodeRecord(original, superblock.volume_key, sector));
  world_.RunFor(6 * kLeasePeriod);
  EXPECT_GT(TakeBranchCounts()["orphans.unpinned"], 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, AbandonedPinListTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
