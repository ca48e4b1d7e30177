#include "node/volume/volume.h"
#include "support/node_pair_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

class LimitsTest : public NodePairTest {
 protected:
  void OverwriteInode(InodeId id, const Inode& inode) {
    Volume volume(process_, first_device_, first_.GetSuperblock(), Volume::kNoIoTimeout);
    lun_.GetStore().Write(id.GetAddress().sector,
                          volume.MakePlainImage(id.GetAddress(), EncodeBody(inode)));
  }
};

// Bug 1550.
TEST_P(LimitsTest, SharedLockHasRoomForEverySlot) {
  const InodeId id = WriteDurably(second_, "file", "");
  const auto set_lock = [&](Filesystem& node, LockMode mode) {
    const FileHandle handle = Run(node.Open(root_, id, O_RDONLY)).value();
    return RunForErrno(node.SetLock({{LockKind::kFlock, mode}, /*owner=*/1, handle}));
  };
  ASSERT_EQ(set_lock(second_, LockMode::kShared), 0);
  // Copies of the entry of `second_` stand for the other live nodes.
  const Superblock& superblock = first_.GetSuperblock();
  Inode inode = VolumeView(lun_.GetStore(), superblock).ReadRecord<Inode>(id.GetAddress()).value();
  Bytes block(kBlockSize);
  lun_.GetStore().Read(GetFirstSector(inode.file_locks.block), block);
  auto list = DecodeBlock<AttachmentContents<NodeLock>>(block).value();
  list.entries.assign(2047, NodeLock(list.entries.at(0)));
  block = EncodeBlock(list).value();
  lun_.GetStore().Write(GetFirstSector(inode.file_locks.block), block);
  inode.file_locks.checksum = ComputeChecksum(block, superblock.volume_key);
  OverwriteInode(id, inode);

  EXPECT_EQ(set_lock(first_, LockMode::kShared), 0);
  EXPECT_EQ(set_lock(first_, LockMode::kExclusive), EAGAIN);
}

TEST_P(LimitsTest, LinkCountReachesTheMaximumOfAnInt) {
  const InodeId id = Run(first_.MakeNode(root_, MakeName("file"), S_IFREG)).value().id;
  OverwriteInode(id, {.mode = S_IFREG, .link_count = INT32_MAX - 1});
  EXPECT_EQ(Run(second_.Link(root_, id, MakeName("last"))).value().link_count, INT32_MAX);
  EXPECT_EQ(RunForErrno(second_.Link(root_, id, MakeName("further"))), EMLINK);
}

INSTANTIATE_TEST_SUITE_P(Fencing, LimitsTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
