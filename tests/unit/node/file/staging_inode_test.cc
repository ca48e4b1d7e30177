#include "node/file/staging_inode.h"

#include "node/file/block_writer.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using StagingInodeTest = SimulatedVolumeTest;

TEST_F(StagingInodeTest, IsNotReclaimedWhileTheOpenListsOverflow) {
  Format({.open_record_count = 1, .group_count = 2});
  Session& session = StartSession();
  // A node with this many handles pins its open orphans instead of listing them.
  for (uint64_t index = 0; index <= OpenList::kCapacity; ++index) {
    node->files.AddHandle({superblock.GetFirstBlock(2) + index, 1}, O_RDONLY);
  }
  CallContext call;
  FileHandle handle = 0;
  StagingInode staging(session, call,
                       [&](InodeId id) { handle = node->files.AddHandle(id, O_RDONLY); });
  const Bytes data = GenerateBytes(kBlockSize);
  Reservation reservation(session.GetAllocator());
  ExtentList extents;
  BlockWriter writer(session, reservation, Priority::kData, extents, &staging);
  for (const uint64_t file_block : {7, 3}) {
    writer.Add(file_block, data);
    ASSERT_OK(Run(writer.WriteAll()));
    world.RunFor(superblock.lease_period);
    ExpectCleanVolume();
  }
  node->files.RemoveHandle(handle);
  world.RunFor(superblock.lease_period);
  EXPECT_EQ(Run(session.GetAllocator().ReadSummary()).value().usage.block_count, 0);
  ExpectCleanVolume();
}

}  // namespace
}  // namespace diskbound
