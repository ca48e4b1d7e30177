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

}  // namespace
}  // namespace diskbound
