// Locks that end with their handle, whose release follows the last close after a delay.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` holds an exclusive flock lock, and has closed a descriptor of its handle.
class ClosingLockTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    const InodeId id = WriteDurably(first_, "file", "");
    held_lock_.handle = Run(first_.Open(root_, id, O_RDONLY)).value();
    request_.handle = Run(second_.Open(root_, id, O_RDONLY)).value();
    ASSERT_OK(Run(first_.SetLock(held_lock_)));
    ASSERT_OK(Run(CloseDescriptor(id)));
  }

  Task<Status> CloseDescriptor(InodeId id) {
    co_await first_.ReleaseLocks(id, /*owner=*/2, held_lock_.handle);
    co_return Status();
  }

  Task<> ReleaseHandleAfterDelay() {
    co_await process_.Sleep(100ms);
    first_.Release(held_lock_.handle);
  }

  // Returns how long `second_` takes to refuse `request_`.
  Duration MeasureRefusal() {
    const Instant start_time = process_.Now();
    EXPECT_EQ(RunForErrno(second_.SetLock(request_)), EAGAIN);
    return process_.Now() - start_time;
  }

  FileLock held_lock_ = {.range = {LockKind::kFlock, LockMode::kExclusive}, .owner = 1};
  FileLock request_ = held_lock_;
};

TEST_P(ClosingLockTest, RequestWaitsForTheRelease) {
  process_.Spawn(ReleaseHandleAfterDelay());
  EXPECT_EQ(RunForErrno(second_.SetLock(request_)), 0);
}

TEST_P(ClosingLockTest, QueryWaitsForTheRelease) {
  process_.Spawn(ReleaseHandleAfterDelay());
  EXPECT_FALSE(Run(second_.FindConflictingLock(request_)).value());
}

TEST_P(ClosingLockTest, MarkLastsWhileAMappingKeepsTheHandle) {
  EXPECT_LT(MeasureRefusal(), 1s);
  world_.RunFor(60s);
  EXPECT_LT(MeasureRefusal(), 1s);
  process_.Spawn(ReleaseHandleAfterDelay());
  EXPECT_EQ(RunForErrno(second_.SetLock(request_)), 0);
}

TEST_P(ClosingLockTest, MarkEndsWithItsLock) {
  // Another handle's lock keeps the file's lock table.
  const FileHandle other_handle = OpenAndAppend(first_, "file", "").handle;
  const LockRange other_range = {LockKind::kFcntl, LockMode::kExclusive, 0, 0};
  ASSERT_OK(Run(first_.SetLock({other_range, other_handle, other_handle})));
  for (const LockMode mode : {LockMode::kUnlocked, LockMode::kExclusive}) {
    held_lock_.range.mode = mode;
    ASSERT_OK(Run(first_.SetLock(held_lock_)));
  }
  EXPECT_LT(MeasureRefusal(), 50ms);
}

TEST_P(ClosingLockTest, ReleaseThatSeparatesRangesFindsRoomInTheList) {
  const FileHandle other_handle = OpenAndAppend(first_, "file", "").handle;
  const auto lock_byte = [&](Filesystem& node, FileHandle handle, uint64_t offset) {
    const LockRange range = {LockKind::kFcntl, LockMode::kExclusive, offset, offset};
    return RunForErrno(node.SetLock({range, handle, handle}));
  };
  for (uint64_t offset = 0; offset < 200; ++offset) {
    ASSERT_EQ(lock_byte(first_, offset % 2 == 0 ? held_lock_.handle : other_handle, offset), 0);
  }
  int error = 0;
  for (uint64_t offset = 1000; error == 0; offset += 2) {
    error = lock_byte(second_, request_.handle, offset);
  }
  ASSERT_EQ(error, ENOLCK);
  first_.Release(held_lock_.handle);
  world_.RunFor(1s);
  EXPECT_EQ(lock_byte(second_, request_.handle, 0), 0);
}

TEST_P(ClosingLockTest, MarkOfAStalledHolderDelaysARequestOnlyBriefly) {
  StallFirst();
  EXPECT_LT(MeasureRefusal(), 1s);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ClosingLockTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
