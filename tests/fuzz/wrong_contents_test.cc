// Records with wrong contents under correct checksums that must cause no crash and no hang.
#include "format/root_mirror.h"
#include "support/scenario_support.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

class WrongContentsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }

  void WriteRecord(RecordAddress address, Bytes body) {
    store.Write(address.sector,
                EncodeRecord({.allocation_id = address.allocation_id, .body = std::move(body)},
                             cluster.GetSuperblock().volume_key, address.sector));
  }

  // Runs on node 1, which has cached nothing.
  void ExpectIoError(Operation request) {
    const auto result = cluster.GetWorld().Start(*cluster.GetNode(1).process,
                                                 cluster.Execute(1, std::move(request)));
    cluster.GetWorld().RunFor(std::chrono::milliseconds(100));
    ASSERT_TRUE(result->has_value());
    EXPECT_EQ(result->value()->error, EIO);
  }

  SimulatedCluster cluster{1, {}};
  SectorStore& store = cluster.GetLun().GetStore();
  const VolumeView view{store, cluster.GetSuperblock()};
  const InodeId root = cluster.GetRoot();
};

// Followed to the maximum depth, the cycle would be 8^21 reads.
TEST_F(WrongContentsTest, BucketsPointToTheirOwnBlock) {
  MakeDirectory(cluster, 0, {root, MakeLongName(0)});
  MakeDirectory(cluster, 0, {root, MakeLongName(1)});
  const InteriorBucket interior =
      view.ReadRecord<InteriorBucket>(root.GetAddress(kRootBucketIndex)).value();
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    WriteRecord(interior.children.GetAddress(index), EncodeBody(interior));
  }
  ExpectIoError({.type = OperationType::kList, .inode = root});
}

TEST_F(WrongContentsTest, ExtentsLeaveNoRoomForAnIntent) {
  Inode inode = view.ReadRecord<Inode>(root.GetAddress()).value();
  inode.extents.assign(14, {.file_block = kMaxFileSize / kBlockSize});
  WriteRecord(root.GetAddress(), EncodeBody(inode));
  WriteRecord(FindMirror(cluster.GetSuperblock(), root.GetAddress()).value(), EncodeBody(inode));
  ExpectIoError({.type = OperationType::kChangeOwner, .inode = root});
}

TEST_F(WrongContentsTest, InodeLeavesNoRoomForAnIntent) {
  Bytes body = EncodeBody(view.ReadRecord<Inode>(root.GetAddress()).value());
  body.resize(kRecordCapacity, 1);
  WriteRecord(root.GetAddress(), body);
  ExpectIoError({.type = OperationType::kChangeOwner, .inode = root});
}

// Bug 1300.
TEST_F(WrongContentsTest, SlotHasUnknownState) {
  const InodeId locked = CreateFile(cluster, 0, {root, "locked"}, 1).inode;
  const RecordAddress address = Superblock::GetSlotAddress(FindSlotIndex(cluster, 0));
  cluster.CrashNode(0);
  Slot slot = view.ReadRecord<Slot>(address).value();
  std::memset(&slot.state, 0xff, sizeof(slot.state));
  WriteRecord(address, EncodeBody(slot));
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(1, {.type = OperationType::kGetAttributes, .inode = locked}).error, 0);
  EXPECT_THAT(cluster.MountAll(), Succeeds());
}

}  // namespace
}  // namespace diskbound
