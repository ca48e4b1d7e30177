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
  // Starts 4 nodes. Node 0 is slow, and the others open `file_`, append and close in a loop.
  void StartSlowNodeAndAppenders() {
    ASSERT_NO_FATAL_FAILURE(StartKernels(4, 0));
    SlowDownFirstNode();
    // No acquisition is missed, because it and the release are both commands of node 0.
    InterceptFirstNode(kSlowLatency, [this](const LunCommand&, CommandPlan&) {
      const bool had_lock = std::exchange(slow_node_had_lock_, IsLockedBySlowNode());
      slow_node_lock_count_ += slow_node_had_lock_ && !had_lock ? 1 : 0;
    });
    for (size_t index = 1; index < 4; ++index) {
      StartLoop(index, [this](Filesystem& node, auto) {
        return RunWithOpenFile(node, O_WRONLY | O_APPEND, [&](FileHandle handle) {
          return node.Write(caller, handle, std::nullopt, record);
        });
      });
    }
  }
  bool IsLockedBySlowNode() {
    return ReadRecord<Inode>(file_.GetAddress()).value().writer == cluster->GetIncarnation(0);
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
  bool slow_node_had_lock_ = false;
  size_t slow_node_lock_count_ = 0;
};

TEST_F(SharedFilesTest, CounterThroughOpenDescriptors) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(8, sizeof(uint64_t)));
  for (size_t index = 0; index < 8; ++index) {
    StartLoop(index, [this, handle = OpenFile(index, O_RDWR)](Filesystem& node, auto) {
      return IncrementAndUnlock(node, handle);
    });
  }
  // Without a read lease, each lock and each unlock is a commit (bug 2431).
  EXPECT_GT(MeasureRate(3s), 65);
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
  ASSERT_NO_FATAL_FAILURE(StartSlowNodeAndAppenders());
  size_t locking_open_count = 0;
  const auto append = [&](FileHandle handle) -> Task<Status> {
    // An open takes the lock only if it has seen a peer's claim. Otherwise the write must queue.
    const bool has_lock = IsLockedBySlowNode();
    const Instant start_time = GetWorld().Now();
    CO_RETURN_IF_ERROR(co_await GetFilesystem(0).Write(caller, handle, std::nullopt, record));
    if (has_lock) {
      ++locking_open_count;
      EXPECT_LT((GetWorld().Now() - start_time) / kSlowLatency, 20);
    }
    co_return Status();
  };
  const LoopResult& slow_loop = StartLoop(0, [&](Filesystem& node, auto) {
    return RunWithOpenFile(node, O_WRONLY | O_APPEND, append);
  });
  MeasureRate(20s);
  EXPECT_GT(locking_open_count, 1);
  EXPECT_EQ(slow_node_lock_count_, slow_loop.success_count);
}

// Bug 1527: its first write had to queue again after the recall of the peers' size keys.
TEST_F(SharedFilesTest, SlowWriterTakesTheLockOncePerWrite) {
  ASSERT_NO_FATAL_FAILURE(StartSlowNodeAndAppenders());
  const FileHandle handle = OpenFile(0, O_WRONLY);
  const LoopResult& slow_loop = StartLoop(0, [&](Filesystem& node, auto) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await node.Write(caller, handle, std::nullopt, record));
    co_await GetRuntime(0).Sleep(3s);
    co_return Status();
  });
  MeasureRate(40s);
  EXPECT_GT(slow_loop.success_count, 1);
  EXPECT_EQ(slow_node_lock_count_, slow_loop.success_count);
}

// Bug 2260. With this latency, the recall before a write lasts longer than Timing::max_lock_age.
TEST_F(SharedFilesTest, VerySlowAppenderIsNotOvertaken) {
  constexpr Duration kLatency = 250ms;
  constexpr size_t kAppenderCount = 6;
  ASSERT_NO_FATAL_FAILURE(StartKernels(kAppenderCount, 0));
  InterceptFirstNode(kLatency);
  GetWorld().RunFor(4s);
  std::array<Duration, kAppenderCount> total_write_times{};
  for (size_t index = 0; index < kAppenderCount; ++index) {
    StartLoop(index, [&, index](Filesystem& node, auto) {
      return RunWithOpenFile(
          node, O_WRONLY | O_APPEND, [&, index](FileHandle handle) -> Task<Status> {
            const Instant start_time = GetWorld().Now();
            CO_RETURN_IF_ERROR(co_await node.Write(caller, handle, std::nullopt, record));
            total_write_times[index] += GetWorld().Now() - start_time;
            co_return Status();
          });
    });
  }
  MeasureRate(80s);
  ASSERT_GT(loops[0].success_count, 4);
  EXPECT_LT(total_write_times[0] / kLatency / loops[0].success_count, 20);
}

}  // namespace
}  // namespace diskbound
