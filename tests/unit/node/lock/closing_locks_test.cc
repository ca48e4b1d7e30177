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

  int SetByteLock(Filesystem& node, FileHandle handle, uint64_t offset,
                  LockMode mode = LockMode::kExclusive) {
    return RunForErrno(node.SetLock({{LockKind::kFcntl, mode, offset, offset}, handle, handle}));
  }

  // `first_` locks the even offsets through `held_lock_.handle`, and the odd ones through the
  // result.
  FileHandle LockAlternateBytes(uint64_t byte_count) {
    const FileHandle other_handle = OpenAndAppend(first_, "file", "").handle;
    for (uint64_t offset = 0; offset < byte_count; ++offset) {
      EXPECT_EQ(SetByteLock(first_, offset % 2 == 0 ? held_lock_.handle : other_handle, offset), 0);
    }
    return other_handle;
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

TEST_P(ClosingLockTest, ReleaseThatSeparatesTooManyRangesKeepsTheOtherLocks) {
  const FileHandle other_handle = LockAlternateBytes(400);
  first_.Release(held_lock_.handle);
  world_.RunFor(1s);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 0), 0);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 398), ENOLCK);
  for (uint64_t offset = 1; offset < 400; offset += 2) {
    EXPECT_NE(SetByteLock(second_, request_.handle, offset), 0) << offset;
  }
  request_.range = {LockKind::kFcntl, LockMode::kExclusive, 398, 398};
  EXPECT_EQ(RunForErrno(second_.FindConflictingLock(request_)), ENOLCK);
  request_.range.last_offset = LockRange::kMaxOffset;
  EXPECT_EQ(RunForErrno(second_.SetLock(request_)), EAGAIN);
  EXPECT_EQ(SetByteLock(first_, other_handle, 1, LockMode::kUnlocked), 0);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 1), 0);
}

TEST_P(ClosingLockTest, ReleaseThatSeparatesRangesIsListedOnceThereIsRoom) {
  LockAlternateBytes(200);
  // `first_` has four entries: its range, its flock lock and a closing mark for each.
  for (size_t index = 4; index < NodeLock::kMaxCount; ++index) {
    ASSERT_EQ(SetByteLock(second_, request_.handle, 1000 + 2 * index), 0);
  }
  ASSERT_EQ(SetByteLock(second_, request_.handle, 500), ENOLCK);
  first_.Release(held_lock_.handle);
  world_.RunFor(1s);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 0), 0);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 100), ENOLCK);
  ASSERT_OK(Run(second_.SetLock({LockRange(), request_.handle, request_.handle})));
  world_.RunFor(3s);
  EXPECT_EQ(SetByteLock(second_, request_.handle, 100), 0);
}

TEST_P(ClosingLockTest, MarkOfAStalledHolderDelaysARequestOnlyBriefly) {
  StallFirst();
  EXPECT_LT(MeasureRefusal(), 1s);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ClosingLockTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
