// The round trips of a program that reads, rewrites and locks a file on one node.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class RandomAccessTest : public NodePairTest {
 protected:
  static constexpr uint64_t kFileSize = 8 << 20;
  static constexpr Duration kRoundTripTime = std::chrono::milliseconds(1);

  RandomAccessTest() : NodePairTest(std::nullopt, {.uses_read_leases = true}) {}

  void SetUp() override {
    lun_.GetOptions().min_latency = lun_.GetOptions().max_latency = kRoundTripTime / 2;
    lun_.GetOptions().faults.split_probability = 0;
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    handle_ = OpenAndAppend(first_, "file", "").handle;
    for (uint64_t offset = 0; offset < kFileSize; offset += kMaxTransferSize) {
      ASSERT_OK(Run(first_.Write(root_, handle_, offset, Bytes(kMaxTransferSize, 1))));
    }
    ASSERT_OK(Run(first_.Sync(handle_)));
    start_time_ = world_.Now();
  }

  void WriteBlock(uint64_t offset, uint8_t value) {
    ASSERT_OK(Run(first_.Write(root_, handle_, offset, Bytes(kBlockSize, value))));
  }
  void ExpectBlock(uint64_t offset, uint8_t value) {
    Bytes block(kBlockSize);
    ASSERT_OK(Run(first_.Read(handle_, offset, block)));
    EXPECT_TRUE(block == Bytes(kBlockSize, value)) << "offset " << offset;
  }
  [[nodiscard]] int64_t CountRoundTrips() const {
    return (world_.Now() - start_time_) / kRoundTripTime;
  }

  FileHandle handle_ = 0;
  Instant start_time_{};
};

TEST_P(RandomAccessTest, HolderOfTheWriteLockReadsAhead) {
  WriteBlock(0, 1);
  for (uint64_t offset = 0; offset < kFileSize; offset += kBlockSize) {
    ExpectBlock(offset, 1);
  }
  // The file has 64 extents.
  EXPECT_LT(CountRoundTrips(), 20);
}

TEST_P(RandomAccessTest, ManySeeksPrefetchTheWholeFile) {
  for (uint64_t index = 0; index < 64; ++index) {
    ExpectBlock(index * 27 % 64 * (kFileSize / 64), 1);
  }
  EXPECT_LT(CountRoundTrips(), 30);
}

TEST_P(RandomAccessTest, RewritesOfRecentBlocksDoNotCommitEachTime) {
  constexpr uint64_t kDistance = 256 << 10;
  for (uint64_t offset = 0; offset < kFileSize; offset += kBlockSize) {
    WriteBlock(offset, 2);
    if (offset >= kDistance) {
      ExpectBlock(offset - kDistance, 2);
      WriteBlock(offset - kDistance, 3);
    }
  }
  EXPECT_LT(CountRoundTrips(), 30);
  ASSERT_OK(Run(first_.Sync(handle_)));
  start_time_ = world_.Now();
  for (uint64_t offset = kFileSize; offset > 0; offset -= kBlockSize) {
    ExpectBlock(offset - kBlockSize, offset <= kFileSize - kDistance ? 3 : 2);
  }
  // The first eight reads also read the inode.
  EXPECT_LT(CountRoundTrips(), 20);
}

TEST_P(RandomAccessTest, UnlockDoesNotReadTheListThatItsLockWrote) {
  for (const LockMode mode : {LockMode::kExclusive, LockMode::kUnlocked}) {
    start_time_ = world_.Now();
    ASSERT_OK(Run(first_.SetLock({.range = {LockKind::kFlock, mode}, .handle = handle_})));
  }
  EXPECT_LE(CountRoundTrips(), 3);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RandomAccessTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
