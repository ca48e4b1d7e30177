// A call waits for pending frees only while they can give it the space that it needs. Bug 2511.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` deletes files, and `second_` waits for space.
class PendingFreesTest : public NodePairTest {
 protected:
  static constexpr uint64_t kExcess = 4 << 20;

  Task<> ReplaceEmptyFilesForever(Duration interval) {
    for (;;) {
      std::ignore = co_await first_.MakeNode(root_, MakeName("empty"), S_IFREG);
      std::ignore = co_await first_.Unlink(root_, MakeName("empty"));
      co_await process_.Sleep(interval);
    }
  }
  void StartDeletions(Duration interval) {
    process_.Spawn(ReplaceEmptyFilesForever(interval));
    world_.RunFor(3s);
  }
  void AppendExcess(FileHandle handle, int count) {
    for (uint64_t size = 0; size < count * kExcess; size += data_.size()) {
      ASSERT_OK(Run(Append(first_, handle, data_)));
    }
    ASSERT_OK(Run(first_.Sync(handle)));
  }
  Task<Status> AllocateMoreThanAvailable(FileHandle handle) {
    const SpaceStatistics space = (co_await second_.GetSpaceStatistics()).value();
    co_return co_await second_.Allocate(
        root_, handle, {.size = space.available_block_count * kBlockSize + kExcess});
  }
  void ExpectPromptNoSpace(Task<Status> call, Duration max_time = 2s) {
    const Instant start_time = process_.Now();
    EXPECT_EQ(RunForErrno(std::move(call)), ENOSPC);
    EXPECT_LE((process_.Now() - start_time) / 1ms, max_time / 1ms);
  }
  void ExpectFailedAllocations(Duration deletion_interval, Duration max_time) {
    // An open orphan is not pending.
    const FileHandle orphan = OpenAndAppend(first_, "orphan", "x").handle;
    AppendExcess(orphan, 3);
    ASSERT_OK(Run(first_.Unlink(root_, MakeName("orphan"))));
    const FileHandle handle = OpenAndAppend(second_, "file", "x").handle;
    StartDeletions(deletion_interval);
    // Each starts in another phase of the heartbeats.
    for (int round = 0; round < 5; ++round, world_.RunFor(5200ms)) {
      ExpectPromptNoSpace(AllocateMoreThanAvailable(handle), max_time);
    }
  }

  const std::string data_ = std::string(kMaxTransferSize, 'x');
};
INSTANTIATE_TEST_SUITE_P(Fencing, PendingFreesTest, testing::Values(false), GetFencingModeName);

TEST_P(PendingFreesTest, AllocationFailsBesideRareDeletions) { ExpectFailedAllocations(200ms, 2s); }

// The peer first frees its backlog from before the call.
TEST_P(PendingFreesTest, AllocationFailsBesideFrequentDeletions) {
  ExpectFailedAllocations(5ms, 3s);
}

TEST_P(PendingFreesTest, WriteFailsBesideDeletions) {
  const FileHandle handle = OpenAndAppend(second_, "file", "x").handle;
  StartDeletions(200ms);
  int error = 0;
  while (error == 0) {
    error = RunForErrno(Append(second_, handle, data_));
  }
  EXPECT_EQ(error, ENOSPC);
  for (int round = 0; round < 5; ++round, world_.RunFor(5200ms)) {
    ExpectPromptNoSpace(Append(second_, handle, data_));
  }
  EXPECT_THAT(Run(second_.Sync(handle)), Succeeds());
}

TEST_P(PendingFreesTest, AllocationAwaitsAnOrphanThatHasGrownAfterItsUnlink) {
  const FileHandle handle = OpenAndAppend(second_, "file", "x").handle;
  const OpenedFile orphan = OpenAndAppend(first_, "orphan", "x");
  ASSERT_OK(Run(first_.Unlink(root_, MakeName("orphan"))));
  AppendExcess(orphan.handle, 3);
  StartDeletions(200ms);
  const Instant end_time = process_.Now() + kLeasePeriod / 4;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held =
        command.sector == orphan.attributes.id.GetAddress().sector && process_.Now() < end_time;
  });
  const auto release_commands = [&]() -> Task<> {
    co_await process_.Sleep(kLeasePeriod / 4);
    lun_.ReleaseHeldCommands();
  };
  process_.Spawn(release_commands());
  first_.Release(orphan.handle);
  EXPECT_THAT(Run(AllocateMoreThanAvailable(handle)), Succeeds());
  EXPECT_GE(process_.Now(), end_time);
  Heal();
}

}  // namespace
}  // namespace diskbound
