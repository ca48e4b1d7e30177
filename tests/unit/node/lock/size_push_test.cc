// Size pushes of committed calls on a node with an I/O timeout.
#include "support/key_fixture.h"

namespace diskbound {
namespace {

// `first_` has the file open, and takes four lease periods to serve a push.
class SizePushTimeoutTest : public NodePairTest {
 protected:
  SizePushTimeoutTest() : NodePairTest(/*io_timeout=*/kLeasePeriod / 4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    file_ = WriteDurably(second_, "file", "old");
    first_.SetCacheHooks(&hooks_);
    ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
    handle_ = Run(second_.Open(root_, file_, O_WRONLY | O_SYNC)).value();
    hooks_.size_delay = 100 * kLeasePeriod;
    world_.Schedule(4 * kLeasePeriod, [this] { hooks_.size_delay = {}; });
  }
  void TearDown() override { process_.Crash(); }

  RecordingHooks hooks_{process_};
  InodeId file_;
  FileHandle handle_ = 0;
};

TEST_P(SizePushTimeoutTest, AllocationOutwaitsAStalledPeer) {
  ASSERT_OK(Run(second_.Allocate(root_, handle_, {.size = 100})));
  EXPECT_EQ(hooks_.sizes[file_], 100);
}

TEST_P(SizePushTimeoutTest, SynchronousWriteOutwaitsAStalledPeer) {
  ASSERT_OK(Run(Append(second_, handle_, "er")));
  EXPECT_EQ(hooks_.sizes[file_], 5);
}

TEST_P(SizePushTimeoutTest, OutageDuringThePushStillEndsTheCall) {
  const Instant outage_time = world_.Now() + kLeasePeriod;
  lun_.SetInterceptor([this, outage_time](const LunCommand& /*command*/, CommandPlan& plan) {
    plan.is_held = world_.Now() >= outage_time;
  });
  EXPECT_EQ(RunForErrno(Append(second_, handle_, "er")), EIO);
  EXPECT_LT(world_.Now() - outage_time, kLeasePeriod / 2);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizePushTimeoutTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
