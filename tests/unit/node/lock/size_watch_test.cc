// Size pushes that the holder acknowledges with receipts.
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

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

// `kernel_` runs on `first_`, and watches `file_` for a readable descriptor.
class KernelSizeWatchTest : public KeyFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    kernel_.emplace(process_, first_, MakeName("file"), std::chrono::microseconds(20));
    follower_ = Run(kernel_->Open(O_RDONLY)).value();
    writer_ = OpenFile(second_, O_WRONLY | O_APPEND);
    // The extents then need a tree node.
    for (size_t index = 0; index < 2 * Inode::kMaxExtentCount; ++index) {
      ASSERT_OK(Run(Append(second_, writer_, record_)));
    }
    size_ = ReadStoredInode().size;
  }

  // Expects that an append has no effect while the writer's `is_held` commands are held.
  void ExpectAppendToWaitFor(const std::function<bool(const LunCommand&)>& is_held) {
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.initiator == "second" && is_held(command);
    });
    const auto append = world_.Start(process_, Append(second_, writer_, record_));
    world_.RunFor(kHeartbeatInterval / 4);
    EXPECT_EQ(follower_.file->size, size_);
    EXPECT_EQ(ReadStoredInode().size, size_);
    lun_.SetInterceptor([](const LunCommand&, CommandPlan&) {});
    lun_.ReleaseHeldCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return append->has_value(); }, kLeasePeriod));
    ASSERT_OK(**append);
    EXPECT_EQ(follower_.file->size, size_ + record_.size());
  }

  const std::string record_ = std::string(kBlockSize, 'r');
  std::optional<SimulatedKernel> kernel_;
  SimulatedKernel::Descriptor follower_;
  FileHandle writer_ = 0;
  uint64_t size_ = 0;
};

TEST_P(KernelSizeWatchTest, SizeFollowsOnlyACommit) {
  const SectorNumber journal_sector =
      first_.GetSuperblock().GetJournalAddress(ReadStoredInode().writer).sector;
  ExpectAppendToWaitFor([&](const LunCommand& command) {
    return command.kind == Command::Kind::kCompareAndWrite && command.sector == journal_sector;
  });
}

// Bug 3301: after the loss of the journal, a repair takes an intent for committed.
TEST_P(KernelSizeWatchTest, IntentWaitsForItsTreeNode) {
  size_t intent_count = 0;
  ExpectAppendToWaitFor([&](const LunCommand& command) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.sector == file_.GetAddress().sector) {
      ++intent_count;
    }
    return command.kind == Command::Kind::kWrite && command.data.size() == kBlockSize &&
           command.data.front() != 'r';
  });
  EXPECT_EQ(intent_count, 0);
}

TEST_P(KernelSizeWatchTest, PolledSizeDoesNotUndoATruncation) {
  const auto wait_for_size = [&]() -> Task<std::optional<uint64_t>> {
    EXPECT_THAT(co_await Truncate(second_, 1), Succeeds());
    co_return size_;
  };
  EXPECT_FALSE(Run(kernel_->GetCache().TryRaiseSize(file_, wait_for_size)));
  EXPECT_EQ(follower_.file->size, 1);
}

// Bug 3143.
TEST_P(KernelSizeWatchTest, TruncationBesideADirtyPageLowersThePeersSize) {
  SimulatedKernel kernel(process_, second_, MakeName("file"), std::chrono::microseconds(20));
  kernel.SetPreparesShrinks(true);
  const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_RDWR)).value();
  const SimulatedInode::PagePointer page = Run(kernel.FaultPage(descriptor, 0)).value();
  page->bytes[0] = 's';
  page->is_dirty = true;
  EXPECT_THAT(Run(kernel.Truncate(descriptor, 1)), Succeeds());
  EXPECT_EQ(follower_.file->size, 1);
  EXPECT_EQ(ReadText(first_, "file"), "s");
  process_.Crash();
}

INSTANTIATE_TEST_SUITE_P(Fencing, SizeWatchTest, testing::Values(false), GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, KernelSizeWatchTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
