// The restoration of an expired size beside an O_RDWR descriptor (bug 3623).
#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

class ExpiredSizeTest : public KeyFixture {
 protected:
  static constexpr Duration kSchedulingDelay = std::chrono::milliseconds(2);

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    kernel_.emplace(process_, first_, MakeName("file"), kSchedulingDelay);
  }

  // Opens `file_` after `idle_time`, and acts as the watchdog.
  SimulatedKernel::Descriptor OpenAndExpireSize(Duration idle_time = kLeasePeriod / 2) {
    world_.RunFor(idle_time);
    const SimulatedKernel::Descriptor descriptor = Run(kernel_->Open(O_RDWR)).value();
    descriptor.file->size = kExpiredSize;
    kernel_->GetCache().RecordExpiredSize(descriptor.file->inode, kExpiredSize);
    return descriptor;
  }

  // Starts a page fault and a peer's write at `offset` at each instant of the restoration.
  size_t CountFailedFaults(std::optional<uint64_t> offset, Duration idle_time) {
    const FileHandle writer = OpenFile(second_, O_WRONLY);
    const Bytes data = {'n'};
    size_t failure_count = 0;
    for (Duration delay{}; delay < 5 * kSchedulingDelay; delay += kSchedulingDelay / 40) {
      CHECK(Run(second_.Write(root_, writer, offset, data)) && Run(second_.Sync(writer)));
      const SimulatedKernel::Descriptor descriptor = OpenAndExpireSize(idle_time);
      world_.RunFor(delay);
      const auto write = world_.Start(process_, second_.Write(root_, writer, offset, data));
      const auto fault = world_.Start(process_, kernel_->FaultPage(descriptor, 0));
      CHECK(world_.RunUntil([&] { return *write && *fault; }, kLeasePeriod / 4));
      EXPECT_THAT(**write, Succeeds());
      failure_count += **fault ? 0 : 1;
      EXPECT_THAT(Run(kernel_->Close(descriptor)), Succeeds());
    }
    return failure_count;
  }

  std::optional<SimulatedKernel> kernel_;
};

TEST_P(ExpiredSizeTest, RestorationTakesNoWriteLock) {
  const Inode inode = ReadStoredInode();
  const SimulatedKernel::Descriptor descriptor = OpenAndExpireSize();
  world_.RunFor(kLeasePeriod);
  EXPECT_EQ(descriptor.file->size, inode.size);
  EXPECT_EQ(ReadStoredInode().lock_epoch, inode.lock_epoch);
}

TEST_P(ExpiredSizeTest, FirstPageHasTheWriteLockAtAnyInstantOfTheRestoration) {
  for (Duration delay{}; delay < 10 * kSchedulingDelay; delay += kSchedulingDelay / 10) {
    const SimulatedKernel::Descriptor descriptor = OpenAndExpireSize();
    world_.RunFor(delay);
    ASSERT_OK(Run(kernel_->FaultPage(descriptor, 0)));
    ASSERT_NE(ReadStoredInode().writer, kNoIncarnation) << delay.count();
    ASSERT_OK(Run(kernel_->Close(descriptor)));
    world_.RunFor(4 * kHeartbeatInterval);
    ASSERT_EQ(ReadStoredInode().writer, kNoIncarnation);
  }
}

TEST_P(ExpiredSizeTest, FirstPageReadAndPeerWriteDoNotWaitForEachOther) {
  EXPECT_EQ(CountFailedFaults(0, kLeasePeriod / 2), 0);
}

TEST_P(ExpiredSizeTest, FirstPageReadSucceedsBesideABusyAppender) {
  EXPECT_EQ(CountFailedFaults(std::nullopt, kHeartbeatInterval), 0);
}

TEST_P(ExpiredSizeTest, OpenBugFirstPageReadFailsBesideTheFirstAppendToAnIdleFile) {
  const size_t failure_count = CountFailedFaults(std::nullopt, kLeasePeriod / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

INSTANTIATE_TEST_SUITE_P(Fencing, ExpiredSizeTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
