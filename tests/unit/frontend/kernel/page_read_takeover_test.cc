// Page reads that last from before their node's takeover until after it.
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class PageReadTakeoverTest : public KeyFixture {
 protected:
  // `flags` are those of the descriptor that has a page at the takeover.
  void ExpectRemovalBesideSizeUpdate(int flags);

  std::optional<SimulatedKernel> kernel_;
};

// Each iteration stalls the node one read later in a page fault that lowers the kernel's size.
TEST_P(PageReadTakeoverTest, StalledPageReadReturnsAPeersLaterWrite) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), 20us);
  const FileHandle peer_handle = OpenFile(second_, O_WRONLY);
  for (uint8_t read_count = 0;; ++read_count) {
    SCOPED_TRACE(int{read_count});
    ASSERT_OK(Run(Truncate(second_, 2 * kSimulatedPageSize)));
    const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_RDONLY)).value();
    ASSERT_OK(Run(kernel.FaultPage(descriptor, 0)));
    // The kernel misses the push, as after a crash of the peer.
    first_.SetCacheHooks(nullptr);
    ASSERT_OK(Run(Truncate(second_, 100)));
    first_.SetCacheHooks(&kernel.GetCache());
    pid_t thread_id = 0;
    ASSERT_OK(Run(kernel.InvalidatePages(descriptor.file->inode, {}, thread_id)));

    const SectorNumber inode_sector = file_.GetAddress().sector;
    InterceptFirst([=, count = 0](const LunCommand& command, CommandPlan& plan) mutable {
      count += command.sector == inode_sector ? 1 : 0;
      plan.is_held = count > read_count;
    });
    const auto fault = world_.Start(process_, kernel.FaultPage(descriptor, 0));
    if (world_.RunUntil([&] { return fault->has_value(); }, 2 * kLeasePeriod)) {
      EXPECT_GT(read_count, 2);
      break;
    }
    const Bytes data = {read_count};
    ASSERT_OK(Run(second_.Write(root_, peer_handle, 0, data)));
    ASSERT_OK(Run(second_.Sync(peer_handle)));
    Heal();
    ASSERT_TRUE(fault->has_value());
    ASSERT_OK(**fault);
    EXPECT_EQ((**fault).value()->bytes[0], data[0]);
    ASSERT_OK(Run(kernel.Close(descriptor)));
  }
}

TEST_P(PageReadTakeoverTest, RejoinWaitsForTheDropOfExpiredPages) {
  MapFile(first_, O_RDONLY);
  StallFirst();
  world_.RunFor(2 * kLeasePeriod);
  first_hooks_.events.clear();
  first_hooks_.drop_delay = kHeartbeatInterval / 2;
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.Heal();
  WriteDurably(first_, "other", "data");
  EXPECT_THAT(first_hooks_.events, testing::Contains("drop"));
}

TEST_P(PageReadTakeoverTest, TruncationKeepsNoPageUntilTheRejoin) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), 20us);
  // Each iteration leaves a descriptor of a retired kernel inode open.
  for (const int retired_inode_count : {0, 1}) {
    SCOPED_TRACE(retired_inode_count);
    ASSERT_OK(Run(Truncate(second_, 3 * kSimulatedPageSize)));
    const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_RDWR)).value();
    const auto first_page = Run(kernel.FaultPage(descriptor, 0)).value();
    const auto second_page = Run(kernel.FaultPage(descriptor, kSimulatedPageSize)).value();
    ASSERT_FALSE(first_page->is_removed || second_page->is_removed);
    first_page->is_dirty = true;
    StallFirst();
    const auto truncation =
        world_.Start(process_, kernel.Truncate(descriptor, 2 * kSimulatedPageSize));
    world_.RunFor(kLeasePeriod - kHeartbeatInterval);
    ASSERT_FALSE(truncation->has_value());
    lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
    lun_.Heal();
    const auto has_session = [&] { return first_.GetPageExpiryTime().has_value(); };
    ASSERT_TRUE(world_.RunUntil(std::not_fn(has_session), kLeasePeriod));
    ASSERT_TRUE(world_.RunUntil(has_session, kLeasePeriod));
    EXPECT_TRUE(second_page->is_removed);
    world_.RunFor(kLeasePeriod);
  }
}

// Bug 1253: the writeback has started before the retirement of the kernel inode.
TEST_P(PageReadTakeoverTest, RunningWritebackKeepsNoPageUntilTheRejoin) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), 20us);
  // More than the pool has blocks, so that a writeback waits for a refill.
  constexpr uint64_t kDirtySize = 2048 * kSimulatedPageSize;
  ASSERT_OK(Run(Truncate(second_, kDirtySize + kSimulatedPageSize)));
  const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_RDWR)).value();
  for (uint64_t offset = 0; offset < kDirtySize; offset += kSimulatedPageSize) {
    Run(kernel.FaultPage(descriptor, offset)).value()->is_dirty = true;
  }
  const auto last_page = Run(kernel.FaultPage(descriptor, kDirtySize)).value();
  StallFirst();
  world_.RunFor(kLeasePeriod - kHeartbeatInterval);
  ASSERT_EQ(descriptor.file->running_writeback_count, 1);
  ASSERT_FALSE(last_page->is_removed);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.Heal();
  const auto has_session = [&] { return first_.GetPageExpiryTime().has_value(); };
  ASSERT_TRUE(world_.RunUntil(std::not_fn(has_session), kLeasePeriod));
  ASSERT_TRUE(world_.RunUntil(has_session, kLeasePeriod));
  EXPECT_TRUE(last_page->is_removed);
}

// Bug 1906.
void PageReadTakeoverTest::ExpectRemovalBesideSizeUpdate(int flags) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), 20us);
  const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(flags)).value();
  const auto page = Run(kernel.FaultPage(descriptor, 0)).value();
  page->is_dirty = flags == O_RDWR;
  const auto read_after_rejoin = [this]() -> Task<Result<Attributes>> {
    co_await process_.Sleep(2 * kLeasePeriod);
    co_return co_await first_.GetAttributes(file_);
  };
  world_.Start(process_, kernel.GetCache().SetSize(file_, read_after_rejoin));
  StallFirst();
  world_.RunFor(kLeasePeriod - kHeartbeatInterval);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.Heal();
  const auto has_session = [&] { return first_.GetPageExpiryTime().has_value(); };
  ASSERT_TRUE(world_.RunUntil(std::not_fn(has_session), kLeasePeriod));
  ASSERT_TRUE(world_.RunUntil(has_session, kLeasePeriod));
  EXPECT_TRUE(page->is_removed);
  world_.RunFor(2 * kLeasePeriod);
}

TEST_P(PageReadTakeoverTest, RunningSizeUpdateKeepsNoLostStoreUntilTheRejoin) {
  ExpectRemovalBesideSizeUpdate(O_RDWR);
}

TEST_P(PageReadTakeoverTest, RunningSizeUpdateKeepsNoCleanPageUntilTheRejoin) {
  ExpectRemovalBesideSizeUpdate(O_RDONLY);
}

INSTANTIATE_TEST_SUITE_P(Fencing, PageReadTakeoverTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
