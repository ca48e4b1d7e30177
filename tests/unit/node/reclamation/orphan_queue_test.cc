// The owner's side of an orphan queue.
#include "node/reclamation/orphan_queue.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using OrphanQueueTest = SimulatedVolumeTest;

TEST_F(OrphanQueueTest, BlockThatAPeerHasTakenGoesToAnotherRecord) {
  Format({});
  TransactionRunner& runner = StartSession().GetRunner();
  const RecordAddress root = superblock.GetRootInode().GetAddress();
  // The writer tracks an entry that the record no longer has.
  const QueuedOrphan taken = {SlotIndex(3), 0, {superblock.GetFirstBlock(1)}};
  OrphanQueueWriter queue(runner, taken.slot, {.orphans = {taken}}, [] {});
  queue.TakeQueued();
  ASSERT_TRUE(Run(runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await transaction.Read<Inode>(root));
    transaction.Lock(root);
    transaction.GetAllocationLog().orphans.push_back(taken.inode);
    co_return co_await queue.PrepareCommit(transaction);
  })));
  ASSERT_TRUE(Run(queue.Checkpoint()));
  EXPECT_NE(queue.TakeQueued().at(0).record, taken.record);
}

// Bug 3900.
TEST_F(OrphanQueueTest, CheckpointSucceedsIfEachRecordTracksOneOfItsBlocks) {
  Format({.orphan_record_count = 2});
  TransactionRunner& runner = StartSession().GetRunner();
  const RecordAddress root = superblock.GetRootInode().GetAddress();
  const QueuedOrphan first = {SlotIndex(3), 0, {superblock.GetFirstBlock(1)}};
  const QueuedOrphan second = {SlotIndex(3), 1, {superblock.GetFirstBlock(1) + 1}};
  OrphanQueueWriter queue(runner, first.slot, {.orphans = {first, second}}, [] {});
  queue.TakeQueued();
  ASSERT_TRUE(Run(runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await transaction.Read<Inode>(root));
    transaction.Lock(root);
    transaction.GetAllocationLog().orphans = {first.inode, second.inode};
    co_return co_await queue.PrepareCommit(transaction);
  })));
  ASSERT_TRUE(Run(queue.Checkpoint()));
  const std::vector<QueuedOrphan> queued = queue.TakeQueued();
  ASSERT_EQ(queued.size(), 2);
  for (const QueuedOrphan& orphan : queued) {
    EXPECT_EQ(orphan.record, orphan.inode == first.inode ? second.record : first.record);
  }
}

}  // namespace
}  // namespace diskbound
