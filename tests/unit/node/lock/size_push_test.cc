// Changes of the size beside a stalled peer, on a node with an I/O timeout.
#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"

namespace diskbound {
namespace {

// `first_` has the file open.
class SizePushTimeoutTest : public NodePairTest {
 protected:
  SizePushTimeoutTest() : NodePairTest(/*io_timeout=*/kLeasePeriod / 4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    file_ = WriteDurably(second_, "file", "old");
    first_.SetCacheHooks(&hooks_);
    ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
    handle_ = Run(second_.Open(root_, file_, O_WRONLY | O_SYNC)).value();
  }
  void TearDown() override { process_.Crash(); }

  // Makes `first_` stop serving recalls, after `served_count` further ones.
  Task<> StallPeer(size_t served_count) {
    while (hooks_.size_read_count < served_count) {
      co_await process_.Sleep(std::chrono::microseconds(10));
    }
    hooks_.size_delay = 100 * kLeasePeriod;
  }
  Task<> StallPeerTemporarily(size_t served_count, Duration duration = kLeasePeriod * 3 / 2) {
    co_await StallPeer(served_count);
    co_await process_.Sleep(duration);
    hooks_.size_delay = {};
  }
  template <typename Value>
  void ExpectErrorAfterLeasePeriod(Task<Result<Value>> call, int expected_errno) {
    const Instant start_time = world_.Now();
    EXPECT_EQ(RunForErrno(std::move(call)), expected_errno);
    EXPECT_GT(world_.Now() - start_time, kLeasePeriod * 9 / 10);
    EXPECT_LT(world_.Now() - start_time, kLeasePeriod * 11 / 10);
  }

  RecordingHooks hooks_{process_};
  InodeId file_;
  FileHandle handle_ = 0;
};

TEST_P(SizePushTimeoutTest, ChangesBesideAStalledPeerTimeOutWithoutEffect) {
  process_.Spawn(StallPeer(0));
  const FileHandle buffered_handle = Run(second_.Open(root_, file_, O_WRONLY)).value();
  ExpectErrorAfterLeasePeriod(second_.Allocate(root_, handle_, {.size = 100}), ETIMEDOUT);
  ExpectErrorAfterLeasePeriod(Append(second_, handle_, "er"), ETIMEDOUT);
  ExpectErrorAfterLeasePeriod(Append(second_, buffered_handle, "er"), ETIMEDOUT);
  for (const uint64_t size : {0, 1, 100}) {
    ExpectErrorAfterLeasePeriod(second_.SetAttributes(root_, file_, {.size = size}), ETIMEDOUT);
  }
  EXPECT_EQ(ReadText(second_, "file"), "old");
}

TEST_P(SizePushTimeoutTest, SlowRecallsBeforeTheCommitShareOneLeasePeriod) {
  ASSERT_OK(Run(first_.PreparePageRead(Run(first_.Open(root_, file_, O_RDONLY)).value(), false)));
  hooks_.size_delay = kLeasePeriod * 17 / 20;
  ExpectErrorAfterLeasePeriod(second_.Allocate(root_, handle_, {.size = 100}), ETIMEDOUT);
  hooks_.size_delay = {};
  EXPECT_EQ(ReadText(second_, "file"), "old");
}

// Its timeout would give EIO.
TEST_P(SizePushTimeoutTest, CloseHasNoDeadlineOfOneLeasePeriod) {
  const OpenedFile file = OpenAndAppend(second_, "other", "old");
  ASSERT_OK(Run(second_.Sync(file.handle)));
  ASSERT_OK(Run(Append(second_, file.handle, "er")));
  const Instant start_time = world_.Now();
  lun_.SetInterceptor([this, start_time](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite) {
      plan.request_delay = std::max(start_time + kLeasePeriod / 5 - world_.Now(), Duration());
    }
  });
  hooks_.size_delay = kLeasePeriod * 9 / 10;
  const auto open = world_.Start(process_, first_.Open(root_, file.attributes.id, O_RDONLY));
  ASSERT_OK(Run(second_.Flush(file.handle)));
  EXPECT_GT(world_.Now() - start_time, kLeasePeriod);
  EXPECT_EQ(hooks_.sizes[file.attributes.id], 5);
}

TEST_P(SizePushTimeoutTest, PushAfterTheCommitOutlastsEveryTimeout) {
  process_.Spawn(StallPeerTemporarily(1, 3 * kLeasePeriod));
  ASSERT_OK(Run(second_.Allocate(root_, handle_, {.size = 100})));
  EXPECT_EQ(hooks_.sizes[file_], 100);
}

// An expected failure: after the commit, only an eviction of the peer could end the wait.
TEST_P(SizePushTimeoutTest, OpenBugStallAfterTheCommitExceedsTheLeasePeriod) {
  process_.Spawn(StallPeer(1));
  const auto append = world_.Start(process_, Append(second_, handle_, "er"));
  const bool has_returned =
      world_.RunUntil([&] { return append->has_value(); }, kLeasePeriod * 11 / 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
}

// These two require no duration: an error would deny the effect, and a success promises the size.
TEST_P(SizePushTimeoutTest, StallAfterTheCommitFailsNoWrite) {
  process_.Spawn(StallPeerTemporarily(1));
  ASSERT_OK(Run(Append(second_, handle_, "er")));
  EXPECT_EQ(hooks_.sizes[file_], 5);
}

TEST_P(SizePushTimeoutTest, StallAfterTheCommitFailsNoShrink) {
  process_.Spawn(StallPeerTemporarily(1));
  ASSERT_OK(Run(second_.SetAttributes(root_, file_, {.size = 1})));
  EXPECT_EQ(hooks_.sizes[file_], 1);
}

TEST_P(SizePushTimeoutTest, OutageDuringThePushStillEndsTheCall) {
  process_.Spawn(StallPeer(1));
  const Instant outage_time = world_.Now() + kLeasePeriod / 4;
  lun_.SetInterceptor([this, outage_time](const LunCommand& /*command*/, CommandPlan& plan) {
    plan.is_held = world_.Now() >= outage_time;
  });
  EXPECT_EQ(RunForErrno(Append(second_, handle_, "er")), EIO);
  EXPECT_LT(world_.Now() - outage_time, kLeasePeriod / 2);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizePushTimeoutTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
