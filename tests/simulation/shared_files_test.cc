// The cost of files that many nodes have open, in virtual time. A round trip takes about 1 ms.
#include "support/contention_fixture.h"
#include "support/key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class SharedFilesTest : public ContentionFixture {
 protected:
  ~SharedFilesTest() override {
    for (size_t index = 0; index < hooks_.size(); ++index) {
      cluster->CrashNode(index);
    }
  }

  // Gives each node a kernel that needs size keys, and creates `file_` with `size` bytes.
  void StartKernels(size_t node_count, uint64_t size) {
    ASSERT_NO_FATAL_FAILURE(StartNodes(node_count));
    for (size_t index = 0; index < node_count; ++index) {
      GetFilesystem(index).SetCacheHooks(&hooks_.emplace_back(*cluster->GetNode(index).process));
    }
    file_ = MakeNode(0, {root, "file"})->id;
    const AttributeChanges changes = {.size = size};
    ASSERT_OK(RunTask(0, GetFilesystem(0).SetAttributes(caller, file_, changes)));
  }
  FileHandle OpenFile(size_t index, int flags) {
    return RunTask(index, GetFilesystem(index).Open(caller, file_, flags)).value();
  }
  Runtime& GetRuntime(size_t index) { return *cluster->GetNode(index).process; }

  Task<Status> IncrementCounter(Filesystem& node, FileHandle handle) {
    const FileLock lock = {{LockKind::kFlock, LockMode::kExclusive}, handle, handle};
    const LockWait wait = {.is_blocking = true};
    CO_RETURN_IF_ERROR(co_await node.SetLock(lock, wait));
    if (node.TakeStalePages(handle)) {
      CO_RETURN_IF_ERROR(co_await node.GetAttributes(file_));
    }
    std::array<uint8_t, sizeof(uint64_t)> bytes{};
    CO_RETURN_IF_ERROR(co_await node.Read(handle, 0, bytes));
    EXPECT_EQ(std::bit_cast<uint64_t>(bytes), increment_count_);
    bytes = std::bit_cast<decltype(bytes)>(++increment_count_);
    co_return co_await node.Write(caller, handle, 0, bytes);
  }
  Task<Status> IncrementAndUnlock(Filesystem& node, FileHandle handle) {
    CO_RETURN_IF_ERROR(co_await IncrementCounter(node, handle));
    const FileLock unlock = {{LockKind::kFlock, LockMode::kUnlocked}, handle, handle};
    co_return co_await node.SetLock(unlock);
  }
  Task<Status> RunWithOpenFile(Filesystem& node, int flags,
                               std::function<Task<Status>(FileHandle)> operation) {
    CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await node.Open(caller, file_, flags));
    const Status status = co_await operation(handle);
    const Status flush_status = co_await node.Flush(handle);
    node.Release(handle);
    co_return status ? flush_status : status;
  }
  // Records the longest time from the return of node 0's open to that of its write.
  Task<Status> OpenAndAppend(size_t index) {
    Filesystem& node = GetFilesystem(index);
    co_return co_await RunWithOpenFile(
        node, O_WRONLY | O_APPEND, [&](FileHandle handle) -> Task<Status> {
          const Instant start_time = GetWorld().Now();
          const Status status = co_await node.Write(caller, handle, std::nullopt, record);
          if (index == 0) {
            max_write_time_ = std::max(max_write_time_, GetWorld().Now() - start_time);
          }
          co_return status;
        });
  }
  Task<Status> WriteAndCompute(size_t index, FileHandle handle) {
    const Status status =
        co_await GetFilesystem(index).Write(caller, handle, index * kBlockSize, record);
    co_await GetRuntime(index).Sleep(3ms);
    co_return status;
  }
  // Returns the steps per second of all loops.
  double MeasureRate(Duration duration) {
    const Instant start_time = GetWorld().Now();
    StopLoopsAfter(duration);
    size_t step_count = 0;
    for (const LoopResult& loop : loops) {
      EXPECT_EQ(loop.error_count, 0);
      step_count += loop.success_count;
    }
    const double rate = step_count / ((GetWorld().Now() - start_time) / 1.0s);
    RecordProperty("steps_per_second", fmt::format("{:.1f}", rate));
    return rate;
  }

  std::deque<RecordingHooks> hooks_;
  InodeId file_;
  uint64_t increment_count_ = 0;
  Duration max_write_time_{};
};

TEST_F(SharedFilesTest, CounterThroughOpenDescriptors) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(8, sizeof(uint64_t)));
  for (size_t index = 0; index < 8; ++index) {
    StartLoop(index, [this, handle = OpenFile(index, O_RDWR)](Filesystem& node, auto) {
      return IncrementAndUnlock(node, handle);
    });
  }
  EXPECT_GT(MeasureRate(3s), 120);
}

// Bug 1522: every waiter has the file open.
TEST_F(SharedFilesTest, CounterWithAnOpenPerIncrement) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(8, sizeof(uint64_t)));
  for (size_t index = 0; index < 8; ++index) {
    StartLoop(index, [this](Filesystem& node, auto) {
      return RunWithOpenFile(node, O_RDWR,
                             [&](FileHandle handle) { return IncrementCounter(node, handle); });
    });
  }
  EXPECT_GT(MeasureRate(3s), 35);
}

// Bug 1522.
TEST_F(SharedFilesTest, ContinuousWritersKeepTheLockForManyWrites) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(8, 8 * kBlockSize));
  for (size_t index = 0; index < 8; ++index) {
    StartLoop(index, [this, index, handle = OpenFile(index, O_RDWR)](Filesystem&, auto) {
      return WriteAndCompute(index, handle);
    });
  }
  EXPECT_GT(MeasureRate(3s), 200);
  for (const LoopResult& loop : loops) {
    EXPECT_LT(loop.max_step_time, 2s);
  }
}

// Bug 1527: with its size key, the slow node would delay every peer's write while it queues again.
TEST_F(SharedFilesTest, SlowAppenderKeepsTheLockFromItsOpenToItsWrite) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(4, 0));
  SlowDownFirstNode();
  for (size_t index = 0; index < 4; ++index) {
    StartLoop(index, [this, index](Filesystem&, auto) { return OpenAndAppend(index); });
  }
  MeasureRate(15s);
  EXPECT_GT(loops[0].success_count, 1);
  EXPECT_LT(max_write_time_ / kSlowLatency, 20);
}

// Bug 1527: its first write had to queue again after the recall of the peers' size keys.
TEST_F(SharedFilesTest, SlowWriterTakesTheLockOncePerWrite) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(4, 0));
  SlowDownFirstNode();
  const FileHandle handle = OpenFile(0, O_WRONLY);
  uint64_t release_count = 0;
  StartLoop(0, [&, handle](Filesystem& node, auto) -> Task<Status> {
    hooks_[0].events.clear();
    CO_RETURN_IF_ERROR(co_await node.Write(caller, handle, std::nullopt, record));
    release_count = std::max<uint64_t>(release_count, std::ranges::count(hooks_[0].events, "end"));
    co_await GetRuntime(0).Sleep(3s);
    co_return Status();
  });
  for (size_t index = 1; index < 4; ++index) {
    StartLoop(index, [this, index](Filesystem&, auto) { return OpenAndAppend(index); });
  }
  MeasureRate(20s);
  EXPECT_GT(loops[0].success_count, 1);
  EXPECT_LE(release_count, 1);
}

}  // namespace
}  // namespace diskbound
