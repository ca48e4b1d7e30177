// The restoration of an expired size beside an O_RDWR descriptor (bug 3623).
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

  // Opens `file_`, and acts as the watchdog.
  SimulatedKernel::Descriptor OpenAndExpireSize() {
    const SimulatedKernel::Descriptor descriptor = Run(kernel_->Open(O_RDWR)).value();
    descriptor.file->size = kExpiredSize;
    kernel_->GetCache().RecordExpiredSize(descriptor.file->inode, kExpiredSize);
    return descriptor;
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
  const FileHandle writer = OpenFile(second_, O_WRONLY);
  const Bytes data = {'n'};
  for (Duration delay{}; delay < 10 * kSchedulingDelay; delay += kSchedulingDelay / 10) {
    const SimulatedKernel::Descriptor descriptor = OpenAndExpireSize();
    world_.RunFor(delay);
    const auto write = world_.Start(process_, second_.Write(root_, writer, 0, data));
    const auto fault = world_.Start(process_, kernel_->FaultPage(descriptor, 0));
    ASSERT_TRUE(world_.RunUntil([&] { return *write && *fault; }, kLeasePeriod / 4));
    ASSERT_OK(**write);
    ASSERT_OK(**fault);
    ASSERT_OK(Run(kernel_->Close(descriptor)));
    ASSERT_OK(Run(second_.Sync(writer)));
    world_.RunFor(4 * kHeartbeatInterval);
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, ExpiredSizeTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
