#include "tools/restore/path_groups.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace diskbound {
namespace {

TEST(PathGroupsTest, KeepsGroupsWholeAndBatchesBounded) {
  constexpr uint64_t kKeyCount = 3000;
  constexpr uint64_t kMaxBatchBytes = 1000;
  PathGroups groups(kMaxBatchBytes);
  PathGroups::Batch expected(kKeyCount);
  for (uint64_t index = 0; index < 4 * kKeyCount; ++index) {
    // Key 0 alone exceeds kMaxBatchBytes.
    const uint64_t key = index < 3 * kKeyCount ? index % kKeyCount : 0;
    expected[key].push_back(fmt::format("/{:\n<49}", index));
    ASSERT_TRUE(groups.Add({key % 2, key / 2}, expected[key].back()));
  }
  PathGroups::Batch actual;
  ASSERT_TRUE(groups.Drain([&](const PathGroups::Batch& batch) {
    EXPECT_LE(batch.size() * 3 * 50, kMaxBatchBytes);
    actual.insert(actual.end(), batch.begin(), batch.end());
  }));
  std::ranges::sort(actual);
  std::ranges::sort(expected);
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace diskbound
