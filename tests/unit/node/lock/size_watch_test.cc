// Size pushes that the holder acknowledges with receipts.
#include "support/key_fixture.h"

namespace diskbound {
namespace {

// Both nodes have `file_` open for appending, and `first_` watches its size.
class SizeWatchTest : public KeyFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    OpenFile(first_, O_WRONLY | O_APPEND);
    writer_ = OpenFile(second_, O_WRONLY | O_APPEND);
    AppendLines(4);
    lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
      request_count_ += command.initiator == "second" && command.kind != Command::Kind::kRead &&
                        command.sector == request_sector_;
      plan.is_held = is_first_stalled_ && command.initiator == "first" &&
                     (IsInKeyTable(command) || command.sector == request_sector_);
    });
    request_sector_ = GetFirstRequestAddress().sector;
  }

  void AppendLines(int count) {
    for (int index = 0; index < count; ++index) {
      world_.RunFor(kHeartbeatInterval / 5);
      ASSERT_OK(Run(Append(second_, writer_, "line")));
      ASSERT_EQ(first_hooks_.sizes[file_], ReadStoredInode().size);
    }
  }

  FileHandle writer_ = 0;
  SectorNumber request_sector_;
  size_t request_count_ = 0;
  bool is_first_stalled_ = false;
};

// Bug 1523.
TEST_P(SizeWatchTest, FrequentAppendsSendNoRequest) {
  AppendLines(20);
  EXPECT_EQ(request_count_, 0);
}

TEST_P(SizeWatchTest, AppendWaitsForASlowKernel) {
  for (const Duration delay : {kHeartbeatInterval / 20, kHeartbeatInterval}) {
    first_hooks_.size_delay = delay;
    AppendLines(2);
  }
}

TEST_P(SizeWatchTest, IdleWatchEnds) {
  world_.RunFor(kLeasePeriod);
  AppendLines(1);
  EXPECT_GT(request_count_, 0);
}

TEST_P(SizeWatchTest, LateAppendBesideAStalledWatcherTimesOutWithoutEffect) {
  const uint64_t size = ReadStoredInode().size;
  is_first_stalled_ = true;
  world_.RunFor(kLeasePeriod / 2);
  EXPECT_EQ(RunForErrno(Append(second_, writer_, "line")), ETIMEDOUT);
  EXPECT_EQ(ReadStoredInode().size, size);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizeWatchTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
