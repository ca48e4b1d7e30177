// The cost of files that many nodes have open, in virtual time. A round trip takes about 1 ms.
#include <gtest/gtest-spi.h>

#include "support/contention_fixture.h"
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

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
  EXPECT_GT(MeasureRate(3s), 120);
}

TEST_F(SharedFilesTest, GrantRefreshesUnlessTheWriteLockWasKept) {
  ASSERT_NO_FATAL_FAILURE(StartKernels(2, 0));
  const std::array handles = {OpenFile(0, O_WRONLY), OpenFile(1, O_WRONLY)};
  const auto write_record = [&](size_t index) {
    ASSERT_OK(RunTask(index, GetFilesystem(index).Write(caller, handles[index], 0, record)));
  };
  const auto needs_refresh = [&] {
    for (const LockMode mode : {LockMode::kExclusive, LockMode::kUnlocked}) {
      const FileLock lock = {{LockKind::kFlock, mode}, handles[0], handles[0]};
      CHECK(RunTask(0, GetFilesystem(0).SetLock(lock)));
    }
    return GetFilesystem(0).TakeStalePages(handles[0]);
  };
  write_record(0);
  EXPECT_TRUE(needs_refresh());
  EXPECT_FALSE(needs_refresh());
  write_record(1);
  write_record(0);
  EXPECT_TRUE(needs_refresh());
  write_record(1);
  EXPECT_TRUE(needs_refresh());
  EXPECT_TRUE(needs_refresh());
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

// An expected failure of bug 1527.
TEST_F(SharedFilesTest, OpenBugOpenDescriptorOfSlowNodeDelaysAppenders) {
  constexpr size_t kAppenderCount = 3;
  ASSERT_NO_FATAL_FAILURE(StartKernels(kAppenderCount, 0));
  for (size_t index = 0; index < kAppenderCount; ++index) {
    StartLoop(index, [this, handle = OpenFile(index, O_WRONLY | O_APPEND)](Filesystem& node, auto) {
      return node.Write(caller, handle, std::nullopt, record);
    });
  }
  InterceptFirstNode(1s);
  StopLoopsAfter(40s);
  const Duration max_time = std::max(loops[1].max_step_time, loops[2].max_step_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_time, cluster->GetLeasePeriod()), "max_time");
}

// Bugs 1521 and 1523. Node 0 appends, and the other nodes have the file open for reading.
class FollowedFileTest : public SharedFilesTest {
 protected:
  static constexpr size_t kRecordCount = 300;

  ~FollowedFileTest() override {
    for (size_t index = 0; index < hooks_.size(); ++index) {
      cluster->CrashNode(index);
    }
    // The kernels' tasks have ended, and the base class has no node left to stop.
    hooks_.clear();
  }

  void AddFollower(size_t index) {
    SimulatedKernel& kernel = kernels_.emplace_back(GetRuntime(index), GetFilesystem(index),
                                                    EntryName{root, "file"}, 20us);
    followers_.push_back(RunTask(index, kernel.Open(O_RDONLY)).value());
  }
  // The last node stays idle.
  void StartFollowers(size_t follower_count) {
    ASSERT_NO_FATAL_FAILURE(StartKernels(follower_count + 2, 0));
    for (size_t index = 1; index <= follower_count; ++index) {
      AddFollower(index);
    }
    writer_ = OpenFile(0, O_WRONLY | O_APPEND);
    cluster->GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan&) {
      follower_command_count_ += cluster->GetNodeIndex(*command.process) != 0 ? 1 : 0;
    };
  }
  // Returns the time in Write.
  Duration AppendRecords(size_t record_count, size_t record_size) {
    const Bytes data(record_size, 'x');
    Duration write_time{};
    for (size_t index = 0; index < record_count; ++index) {
      GetWorld().RunFor(50us);
      const Instant start_time = GetWorld().Now();
      CHECK(RunTask(0, GetFilesystem(0).Write(caller, writer_, std::nullopt, data)));
      write_time += GetWorld().Now() - start_time;
      size_ += record_size;
      for (const SimulatedKernel::Descriptor& follower : followers_) {
        EXPECT_EQ(follower.file->size, size_);
      }
    }
    return write_time;
  }
  // Returns the mean number of round trips per write, and counts the followers' commands.
  double MeasureRoundTrips(size_t record_size) {
    AppendRecords(10, record_size);
    follower_command_count_ = 0;
    const double round_trip_count = AppendRecords(kRecordCount, record_size) / 1.0ms / kRecordCount;
    RecordProperty("round_trips", fmt::format("{:.2f}", round_trip_count));
    return round_trip_count;
  }

  std::deque<SimulatedKernel> kernels_;
  std::vector<SimulatedKernel::Descriptor> followers_;
  FileHandle writer_ = 0;
  uint64_t size_ = 0;
  size_t follower_command_count_ = 0;
};

TEST_F(FollowedFileTest, AppendTakesFourOrFiveRoundTrips) {
  ASSERT_NO_FATAL_FAILURE(StartFollowers(1));
  EXPECT_LT(MeasureRoundTrips(100), 4.5);
  EXPECT_LT(follower_command_count_, 4.25 * kRecordCount);
  // These split the last extent, and the write of a tree node takes one more.
  EXPECT_LT(MeasureRoundTrips(10'000), 5.3);
}

TEST_F(FollowedFileTest, ManyFollowersAddLittle) {
  constexpr size_t kFollowerCount = 15;
  ASSERT_NO_FATAL_FAILURE(StartFollowers(kFollowerCount));
  EXPECT_LT(MeasureRoundTrips(100), 6);
  EXPECT_LT(follower_command_count_, 6 * kRecordCount * kFollowerCount);
}

TEST_F(FollowedFileTest, AppendWaitsForALaterFollower) {
  ASSERT_NO_FATAL_FAILURE(StartFollowers(1));
  AppendRecords(10, 100);
  AddFollower(2);
  cluster->GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
    plan.reply_delay += cluster->GetNodeIndex(*command.process) == 2 ? 5ms : 0ms;
  };
  AppendRecords(20, 100);
}

TEST_F(FollowedFileTest, IdleFollowerStopsPolling) {
  ASSERT_NO_FATAL_FAILURE(StartFollowers(1));
  AppendRecords(10, 100);
  GetWorld().RunFor(200ms);
  for (const size_t max_command_count : {500, 100}) {
    follower_command_count_ = 0;
    GetWorld().RunFor(5s);
    EXPECT_LT(follower_command_count_, max_command_count);
  }
}

TEST_F(FollowedFileTest, ReaderAtTheEndCausesNoHandover) {
  ASSERT_NO_FATAL_FAILURE(StartFollowers(1));
  uint64_t offset = 0;
  Bytes buffer(8192);
  StartLoop(1, [&](Filesystem&, auto) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const size_t size,
                        co_await kernels_[0].Read(followers_[0], offset, buffer));
    offset += size;
    co_return Status();
  });
  EXPECT_LT(MeasureRoundTrips(100), 4.5);
  StopLoopsAfter(100ms);
  EXPECT_EQ(offset, size_);
}

}  // namespace
}  // namespace diskbound
