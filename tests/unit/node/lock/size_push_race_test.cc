// Writes that overlap another write's push of the size.
#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"

namespace diskbound {
namespace {

using SizePushRaceTest = KeyFixture;

// An expected failure: only a write that grows the file waits for the push.
TEST_P(SizePushRaceTest, OpenBugWriteWithinUnpushedGrowthReturnsBeforeThePush) {
  constexpr uint64_t kSize = 100;
  const Bytes data = {'x'};
  OpenFile(first_, O_RDONLY);
  const FileHandle handle = OpenFile(second_, O_WRONLY);
  first_hooks_.size_delay = kHeartbeatInterval;
  const auto growth = world_.Start(process_, second_.Write(root_, handle, kSize - 1, data));
  ASSERT_TRUE(world_.RunUntil([&] { return ReadStoredInode().size == kSize; }, kLeasePeriod));
  ASSERT_OK(Run(second_.Write(root_, handle, kSize / 2, data)));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(first_hooks_.sizes[file_], kSize / 2), "first_hooks_.sizes");
  ASSERT_TRUE(world_.RunUntil([&] { return growth->has_value(); }, kLeasePeriod));
  EXPECT_EQ(first_hooks_.sizes[file_], kSize);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizePushRaceTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
