// Followers of a growing file, on the model of the kernel.
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

// `kernel_` runs on `first_`, and has `file_` open for reading. `second_` appends to it.
class FollowerTest : public KeyFixture {
 protected:
  static constexpr size_t kRecordSize = 100;

  explicit FollowerTest(Duration max_scheduling_delay = std::chrono::microseconds(20))
      : max_scheduling_delay_(max_scheduling_delay) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    kernel_.emplace(process_, first_, MakeName("file"), max_scheduling_delay_);
    kernel_->GetCache().SetSizeSuspension(true);
    follower_ = Run(kernel_->Open(O_RDONLY)).value();
    writer_ = OpenFile(second_, O_WRONLY);
  }

  // Returns the file's size. By default, the follower has then suspended its size key.
  uint64_t AppendRecords(size_t count = 6) {
    for (size_t index = 0; index < count; ++index) {
      CHECK(Run(Append(second_, writer_, std::string(kRecordSize, 'r'))));
    }
    return size_ += count * kRecordSize;
  }
  // Leaves `second_` with an append lock, two committed pages and an uncommitted record.
  void TakeAppendLock() {
    AppendRecords(2 * kSimulatedPageSize / kRecordSize + 1);
    CHECK(Run(kernel_->QuerySize(follower_, /*is_seek=*/false)));
    // A repetition of the query's request would release the next lock.
    world_.RunFor(kHeartbeatInterval / 4);
    AppendRecords(1);
    CHECK(ReadStoredInode().is_append_lock);
  }
  uint8_t ReadByte(uint64_t offset) {
    Bytes bytes(1);
    CHECK(Run(kernel_->Read(follower_, offset, bytes)));
    return bytes[0];
  }
  uint8_t LoadByte(uint64_t offset) {
    return Run(kernel_->FaultPage(follower_, offset)).value()->bytes[offset % kSimulatedPageSize];
  }
  // FIONREAD at offset 0.
  [[nodiscard]] uint32_t GetAvailableSize() const { return follower_.file->size; }
  [[nodiscard]] bool IsSuspended() {
    return follower_.file->size >= kMinSuspendedSize && !IsStoredByFirst(KeyKind::kSize);
  }

  const Duration max_scheduling_delay_;
  std::optional<SimulatedKernel> kernel_;
  SimulatedKernel::Descriptor follower_;
  FileHandle writer_ = 0;
  uint64_t size_ = 3;
};

// Bug 1521.
TEST_P(FollowerTest, StalledFollowerDelaysNoAppend) {
  AppendRecords();
  EXPECT_TRUE(IsSuspended());
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kOpen));
  StallFirst();
  const Instant start_time = world_.Now();
  AppendRecords(100);
  EXPECT_LT(world_.Now() - start_time, kHeartbeatInterval / 10);
  ASSERT_OK(Run(second_.Sync(writer_)));
  EXPECT_LT(world_.Now() - start_time, kLeasePeriod);
}

// Bug 1901.
TEST_P(FollowerTest, SyncAndCloseUpdateTheAvailableSize) {
  for (const bool is_close : {false, true}) {
    // After the delay, the writer has committed and pushed the size in the background.
    for (const Duration delay : {Duration(), 4 * kHeartbeatInterval}) {
      const uint64_t size = AppendRecords();
      // Keeps the follower's poll from reading the size.
      InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
        plan.is_held = command.sector == file_.GetAddress().sector;
      });
      world_.RunFor(delay);
      const auto call =
          world_.Start(process_, is_close ? second_.Flush(writer_) : second_.Sync(writer_));
      world_.RunFor(kHeartbeatInterval / 2);
      EXPECT_FALSE(call->has_value());
      InterceptFirst([](const LunCommand&, CommandPlan&) {});
      lun_.ReleaseHeldCommands();
      ASSERT_TRUE(world_.RunUntil([&] { return call->has_value(); }, kLeasePeriod));
      ASSERT_OK(**call);
      EXPECT_EQ(GetAvailableSize(), size);
      EXPECT_TRUE(IsSuspended());
    }
  }
}

TEST_P(FollowerTest, WritableHandlePreventsTheSuspension) {
  const SimulatedKernel::Descriptor appender = Run(kernel_->Open(O_WRONLY | O_APPEND)).value();
  const uint64_t size = AppendRecords();
  EXPECT_EQ(appender.file->size, size);
}

TEST_P(FollowerTest, SeekRestoresTheSizeAndItsKey) {
  const uint64_t size = AppendRecords();
  EXPECT_EQ(Run(kernel_->QuerySize(follower_, /*is_seek=*/true)).value(), size);
  const uint64_t next_size = AppendRecords(1);
  EXPECT_GE(follower_.file->size, next_size);
}

// Bug 1841.
TEST_P(FollowerTest, SeekLowersASizeThatTheWatchdogRaisesMeanwhile) {
  KernelCache& cache = kernel_->GetCache();
  cache.SetExpiredSizeCollector([&, has_raised = false]() mutable {
    if (!std::exchange(has_raised, true)) {
      follower_.file->size = kExpiredSize;
      cache.RecordExpiredSize(follower_.file->inode, kExpiredSize);
    }
  });
  EXPECT_EQ(Run(kernel_->QuerySize(follower_, /*is_seek=*/true)).value(), size_);
}

TEST_P(FollowerTest, OpenRestoresTheSize) {
  const uint64_t size = AppendRecords();
  EXPECT_EQ(Run(kernel_->Open(O_RDONLY)).value().file->size, size);
}

TEST_P(FollowerTest, LastPageShowsLaterAppends) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(LoadByte(AppendRecords() - 1), 'r');
  }
}

TEST_P(FollowerTest, AvailableSizeCoversWhatTheFollowerHasRead) {
  const uint64_t size = AppendRecords();
  ASSERT_LT(GetAvailableSize(), size);
  EXPECT_EQ(ReadByte(size - 1), 'r');
  EXPECT_EQ(GetAvailableSize(), size);
  EXPECT_TRUE(IsSuspended());
}

TEST_P(FollowerTest, TruncationLowersTheAvailableSizeBeforeItReturns) {
  AppendRecords();
  ASSERT_OK(Run(Truncate(second_, 10)));
  EXPECT_EQ(GetAvailableSize(), 10);
}

TEST_P(FollowerTest, ExtendingTruncationRaisesTheAvailableSizeBeforeItReturns) {
  const uint64_t size = AppendRecords() + kRecordSize;
  ASSERT_OK(Run(Truncate(second_, size)));
  EXPECT_EQ(GetAvailableSize(), size);
}

// The truncation's own push is held, so the background push replaces it.
TEST_P(FollowerTest, BackgroundPushOfAShrinkRecallsTheFollower) {
  AppendRecords();
  bool is_push_held = false;
  size_t request_swap_count = 0;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (ReadStoredInode().size == 10) {
      plan.is_held = command.kind == Command::Kind::kRead && IsInKeyTable(command) &&
                     !std::exchange(is_push_held, true);
      request_swap_count += command.kind == Command::Kind::kCompareAndWrite &&
                            command.sector == GetFirstRequestAddress().sector;
    }
  });
  const auto truncation = world_.Start(process_, Truncate(second_, 10));
  world_.RunFor(2 * kHeartbeatInterval);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  EXPECT_FALSE(truncation->has_value());
  EXPECT_GT(request_swap_count, 0);
  EXPECT_EQ(GetAvailableSize(), 10);
}

TEST_P(FollowerTest, TruncationBesideAStalledFollowerTimesOutWithoutEffect) {
  AppendRecords();
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == GetFirstRequestAddress().sector;
  });
  EXPECT_EQ(RunForErrno(Truncate(second_, 10)), ETIMEDOUT);
  EXPECT_EQ(ReadStoredInode().size, size_);
}

TEST_P(FollowerTest, IdleFileGetsItsExactSizeAgain) {
  const uint64_t size = AppendRecords();
  world_.RunFor(4 * kHeartbeatInterval);
  EXPECT_EQ(GetAvailableSize(), size);
  EXPECT_TRUE(IsSuspended());
  world_.RunFor(6 * kHeartbeatInterval);
  EXPECT_EQ(follower_.file->size, size);
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize));
}

TEST_P(FollowerTest, ReadBelowAnAppendLockRequestsNoRelease) {
  TakeAppendLock();
  EXPECT_EQ(ReadByte(0), 'o');
  EXPECT_EQ(LoadByte(0), 'o');
  EXPECT_TRUE(ReadStoredInode().is_append_lock);
  EXPECT_EQ(ReadByte(size_ - 1), 'r');
}

TEST_P(FollowerTest, OverwriteUnderAnAppendLockIsVisible) {
  TakeAppendLock();
  ASSERT_EQ(LoadByte(0), 'o');
  const Bytes data = {'n'};
  ASSERT_OK(Run(second_.Write(root_, writer_, 0, data)));
  EXPECT_EQ(ReadByte(0), 'n');
  EXPECT_EQ(LoadByte(0), 'n');
}

INSTANTIATE_TEST_SUITE_P(Fencing, FollowerTest, testing::Values(false), GetFencingModeName);

// The kernel's threads are so slow that a read can end within a shrink.
class PreemptedFollowerTest : public FollowerTest {
 protected:
  PreemptedFollowerTest() : FollowerTest(std::chrono::milliseconds(5)) {}
};

// Bug 2232.
TEST_P(PreemptedFollowerTest, AvailableSizeCoversAReadDuringTheEndOfTheSuspension) {
  for (int delay_index = 0; delay_index < 100; ++delay_index) {
    const uint64_t size = AppendRecords();
    const auto open = world_.Start(process_, kernel_->Open(O_RDONLY));
    world_.RunFor(delay_index * max_scheduling_delay_ / 10);
    ReadByte(size - 1);
    EXPECT_EQ(GetAvailableSize(), size) << "delay_index " << delay_index;
    ASSERT_TRUE(world_.RunUntil([&] { return open->has_value(); }, kLeasePeriod));
    ASSERT_OK(Run(kernel_->Close(open->value().value())));
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, PreemptedFollowerTest, testing::Values(false),
                         GetFencingModeName);

}  // namespace
}  // namespace diskbound
