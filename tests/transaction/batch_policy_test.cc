#include "transaction/batch_policy.h"

#include <gtest/gtest.h>

#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

class BatchPolicyTest : public testing::Test {
 protected:
  // Returns the delay of one ready transaction among `transaction_count`, in round trips.
  int64_t GetDelay(bool is_urgent, size_t transaction_count) {
    const BatchPolicy::Load load = {
        .ready_count = 1, .has_ready_urgent = is_urgent, .transaction_count = transaction_count};
    return policy.GetDelay(load) / volume.GetLatency();
  }

  VirtualRuntime runtime;
  MemoryDevice device{kSectorSize};
  Volume volume{runtime, device, Superblock{}};
  BatchPolicy policy{volume};
};

TEST_F(BatchPolicyTest, OnlyABusyNodeWaitsForASecondTransaction) {
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 1), 0);
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 2), 0);
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 3), 1);
  EXPECT_EQ(policy.GetDelay({.ready_count = 2, .transaction_count = 3}), Duration::zero());
}

TEST_F(BatchPolicyTest, UrgentTransactionWaitsOnlyForAnotherUrgentOne) {
  EXPECT_EQ(GetDelay(/*is_urgent=*/true, 3), 0);
  policy.BeginUrgent(1, /*is_overlapping=*/true);
  EXPECT_EQ(GetDelay(/*is_urgent=*/true, 3), 1);
}

TEST_F(BatchPolicyTest, OthersWaitWhileAnUrgentTransactionPrepares) {
  policy.BeginUrgent(1, /*is_overlapping=*/true);
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 2), 4);
  policy.EndPreparation(1);
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 2), 0);
}

TEST_F(BatchPolicyTest, SeriesOfOverlapsPredictsTheNextUntilAGap) {
  for (uint64_t sequence = 1; sequence <= 4; ++sequence) {
    EXPECT_EQ(GetDelay(/*is_urgent=*/false, 1), 0);
    policy.BeginUrgent(sequence, /*is_overlapping=*/true);
    policy.EndPreparation(sequence);
  }
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 1), 4);
  runtime.Run(runtime.Sleep(volume.GetLatency() * 33));
  EXPECT_EQ(GetDelay(/*is_urgent=*/false, 1), 0);
}

}  // namespace
}  // namespace diskbound
