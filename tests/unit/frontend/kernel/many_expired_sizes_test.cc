// A rejoin with many open files, all of whose sizes have expired (bug 2714).
#include <gtest/gtest-spi.h>

#include <ranges>

#include "base/concurrency.h"
#include "frontend/kernel/kernel_cache.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

// A kernel without pages or locks, whose calls take one poll interval.
class SizeOnlyKernel final : public Kernel {
 public:
  SizeOnlyKernel(Runtime& runtime, Filesystem& filesystem)
      : cache(runtime, filesystem, *this), runtime_(runtime) {}

  Task<Status> RaiseSize(KernelInode inode, uint64_t size, pid_t& /*thread_id*/) override {
    co_await runtime_.Sleep(kKernelPollInterval);
    sizes.at(inode.node_id) = std::max(sizes.at(inode.node_id), size);
    co_return Status();
  }
  Task<Status> LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) override {
    thread_id = ++last_thread_id_;
    co_await runtime_.Sleep(kKernelPollInterval);
    if (sizes.at(inode.node_id) > size) {
      const auto reply = co_await cache.GetAttributes(inode, thread_id, /*is_seek=*/false);
      if (reply) {
        sizes.at(inode.node_id) = reply->size;
      }
    }
    thread_id = 0;
    co_return Status();
  }
  Task<Result<uint64_t>> ReadSize(KernelInode inode) override {
    co_await runtime_.Sleep(kKernelPollInterval);
    co_return sizes.at(inode.node_id);
  }

  Task<Status> InvalidatePages(KernelInode /*inode*/, ByteRange /*range*/,
                               pid_t& /*thread_id*/) override {
    co_return Status();
  }
  Task<Status> WriteDirtyPages(KernelInode /*inode*/, pid_t& /*thread_id*/) override {
    co_return Status();
  }
  Task<Status> PassInodeLock(KernelInode /*inode*/, pid_t& /*thread_id*/) override {
    co_return Status();
  }
  Task<Status> HoldInodeLock(KernelInode /*inode*/, pid_t& /*thread_id*/) override {
    co_return Status();
  }
  Task<Result<uint64_t>> RefreshLinkCount(KernelInode /*inode*/) override {
    co_return MakeError(ENOENT);
  }
  ThreadState GetThreadState(pid_t /*thread_id*/) override { return ThreadState::kOther; }
  Duration GetThreadCpuTime(pid_t /*thread_id*/) override { return {}; }
  bool HasQueuedRequest() override { return false; }
  [[nodiscard]] bool MayWithholdRequests() const override { return false; }
  [[nodiscard]] uint64_t GetPageSize() const override { return kBlockSize; }
  void RetireInode(KernelInode /*inode*/) override {}

  KernelCache cache;
  // By node id.
  std::map<uint64_t, uint64_t> sizes;

 private:
  Runtime& runtime_;
  pid_t last_thread_id_ = 0;
};

class ManyExpiredSizesTest : public NodePairTest {
 protected:
  static constexpr size_t kFileCount = 1000;
  static constexpr uint64_t kFileSize = 8000;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    first_.SetCacheHooks(&kernel_.cache);
    for (uint64_t node_id = 1; node_id <= kFileCount; ++node_id) {
      inodes_.push_back({.node_id = node_id});
    }
    ASSERT_OK(Run(ForEachConcurrently(inodes_, /*limit=*/16,
                                      [this](KernelInode& inode) { return OpenNewFile(inode); })));
  }
  void TearDown() override { process_.Crash(); }

  Task<Status> OpenNewFile(KernelInode& inode) {
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await second_.MakeNode(root_, MakeName(std::to_string(inode.node_id)), S_IFREG | 0644));
    inode.id = attributes.id;
    const AttributeChanges changes = {.size = kFileSize};
    CO_RETURN_IF_ERROR(co_await second_.SetAttributes(root_, inode.id, changes));
    kernel_.sizes[inode.node_id] = kFileSize;
    kernel_.cache.RecordRepliedSize(inode, kFileSize);
    const auto open = [&] { return first_.Open(root_, inode.id, O_RDONLY); };
    CO_RETURN_IF_ERROR(co_await kernel_.cache.RunOpen(inode, O_RDONLY, open));
    co_return Status();
  }

  // Has `first_` taken over, acts as its watchdog, and ends the fault.
  void ExpireSizesAndResume() {
    StallFirst();
    world_.RunFor(2 * kLeasePeriod);
    for (const KernelInode inode : inodes_) {
      kernel_.sizes.at(inode.node_id) = kExpiredSize;
      kernel_.cache.RecordExpiredSize(inode, kExpiredSize);
    }
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
    lun_.Heal();
  }
  [[nodiscard]] size_t CountRestoredSizes() const {
    return std::ranges::count(kernel_.sizes | std::views::values, kFileSize);
  }

  SizeOnlyKernel kernel_{process_, first_};
  std::vector<KernelInode> inodes_;
};

TEST_P(ManyExpiredSizesTest, NewFileDoesNotWaitForTheSizes) {
  ExpireSizesAndResume();
  WriteDurably(first_, "new", "data");
  EXPECT_LT(CountRestoredSizes(), kFileCount / 4);
  world_.RunFor(kLeasePeriod);
  EXPECT_EQ(CountRestoredSizes(), kFileCount);
}

// The rate that restores 150,000 sizes in 5 s.
TEST_P(ManyExpiredSizesTest, OpenBugFewerThan30000SizesAreRestoredPerSecond) {
  constexpr Duration kMaxTimePerFile = Duration(std::chrono::seconds(5)) / 150'000;
  ExpireSizesAndResume();
  WriteDurably(first_, "new", "data");
  world_.RunFor(kMaxTimePerFile * kFileCount);
  const size_t restored_count = CountRestoredSizes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restored_count, kFileCount), "restored_count");
}

INSTANTIATE_TEST_SUITE_P(Fencing, ManyExpiredSizesTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
