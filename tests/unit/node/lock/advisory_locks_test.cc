// Advisory locks on simulated nodes that pause, crash and are evicted.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "testing/simulator/simulated_cluster.h"
#include "tools/eviction/eviction.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Clients increment one counter under a lock. The parameter is the seed.
class AdvisoryLocksTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 3;

  AdvisoryLocksTest() {
    cluster_.GetHooks().run_clients = [this](size_t node_index) {
      std::vector<Task<>> clients;
      for (const uint64_t owner : {1, 2}) {
        clients.push_back(RunClient(cluster_.GetNode(node_index), owner));
      }
      return WhenAll(std::move(clients));
    };
  }

  void InjectFault() {
    World& world = cluster_.GetWorld();
    const size_t node_index = random_() % kNodeCount;
    const bool is_pause = random_() % 3 != 0;
    is_pause ? cluster_.PauseNode(node_index) : cluster_.CrashNode(node_index);
    world.RunFor(cluster_.GetLeasePeriod() * (random_() % 3) * 2 / 3);
    is_pause ? cluster_.ResumeNode(node_index) : cluster_.StartNode(node_index);
    world.RunFor(1s + Duration(random_() % Duration(1s).count()));
  }

  SimulatedCluster cluster_{
      GetParam(), {.node_count = kNodeCount, .lun = {.has_reservations = GetParam() % 2 == 0}}};
  // The highest value that has been synced.
  uint64_t acknowledged_value_ = 0;

 private:
  Task<> RunClient(SimulatedNode& node, uint64_t owner) {
    const EntryName entry = {cluster_.GetRoot(), "counter"};
    while (true) {
      if (const Result<OpenedFile> file =
              co_await node.filesystem->Create(caller_, entry, 0644, O_RDWR)) {
        const Status status = co_await Increment(node, file->handle, owner);
        EXPECT_TRUE(status || status.error().code == EIO || status.error().code == EAGAIN ||
                    status.error().code == ETIMEDOUT)
            << status.error().ToString();
        node.filesystem->Release(file->handle);
      }
      co_await node.process->Sleep(300ms);
    }
  }

  Task<Status> Increment(SimulatedNode& node, FileHandle handle, uint64_t owner) {
    Filesystem& filesystem = *node.filesystem;
    const FileLock lock = {
        .range = {.mode = LockMode::kExclusive}, .owner = owner, .handle = handle};
    CO_RETURN_IF_ERROR(co_await filesystem.SetLock(lock));
    const auto read_value = [&]() -> Task<Result<uint64_t>> {
      std::array<uint8_t, sizeof(uint64_t)> bytes{};
      CO_RETURN_IF_ERROR(co_await filesystem.Read(handle, 0, bytes));
      co_return std::bit_cast<uint64_t>(bytes);
    };
    const uint64_t previous_value = acknowledged_value_;
    CO_ASSIGN_OR_RETURN(const uint64_t value, co_await read_value());
    EXPECT_GE(value, previous_value);
    co_await node.process->Sleep(100ms);
    CO_ASSIGN_OR_RETURN(const uint64_t second_value, co_await read_value());
    EXPECT_EQ(second_value, value) << "the counter changed under the lock";
    co_await node.process->Sleep(100ms);
    const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(value + 1);
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller_, handle, 0, bytes));
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(handle));
    EXPECT_TRUE(written_values_.insert(value + 1).second) << "two holders wrote " << value + 1;
    acknowledged_value_ = std::max(acknowledged_value_, value + 1);
    co_return Status();
  }

  const Credentials caller_;
  std::mt19937_64 random_{GetParam()};
  std::set<uint64_t> written_values_;
};

TEST_P(AdvisoryLocksTest, HoldersExcludeEachOtherAcrossTakeovers) {
  ASSERT_TRUE(cluster_.MountAll());
  for (int count = 0; count < 12; ++count) {
    InjectFault();
  }
  const uint64_t goal = acknowledged_value_ + 10;
  const Status progress = cluster_.WaitUntil([&] { return acknowledged_value_ >= goal; },
                                             2 * cluster_.GetLeasePeriod(), "increments");
  EXPECT_TRUE(progress) << progress.error().ToString();
  EXPECT_GT(cluster_.GetTakeoverCount(), 0);
  const Result<CheckReport> report = cluster_.CheckVolumeCopy(true);
  EXPECT_TRUE(report) << report.error().ToString();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdvisoryLocksTest, testing::Range<uint64_t>(1, 21));

// Both nodes have one file open.
class AdvisoryLockHolderTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.MountAll());
    for (const size_t index : {0, 1}) {
      const OpenedFile file =
          Run(index, GetFilesystem(index).Create({}, {cluster_.GetRoot(), "file"}, 0644, O_RDWR))
              .value();
      id_ = file.attributes.id;
      locks_[index] = {.range = {.mode = LockMode::kExclusive}, .handle = file.handle};
    }
    // Lets the creator's write lock end.
    cluster_.GetWorld().RunFor(5s);
  }

  Filesystem& GetFilesystem(size_t index) { return *cluster_.GetNode(index).filesystem; }
  template <typename T>
  T Run(size_t index, Task<T> task) {
    return cluster_.GetWorld().Run(*cluster_.GetNode(index).process, std::move(task));
  }

  SimulatedCluster cluster_{1, {}};
  InodeId id_;
  std::array<FileLock, 2> locks_;
};

TEST_F(AdvisoryLockHolderTest, ReadFailsBeforeAHeartbeatRevealsTheEviction) {
  std::array<uint8_t, 1> data{};
  ASSERT_TRUE(Run(0, GetFilesystem(0).SetLock(locks_[0])));
  SimulatedProcess& tool = cluster_.GetWorld().StartProcess(cluster_.GetWorld().AddMachine());
  SimulatedDevice device(cluster_.GetLun(), tool, "operator");
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  EXPECT_TRUE(cluster_.GetWorld().Run(tool, EvictNode(tool, device, cluster_.GetNode(0).name)));
  tool.Crash();
  EXPECT_TRUE(Run(1, GetFilesystem(1).SetLock(locks_[1])));
  EXPECT_TRUE(Run(1, GetFilesystem(1).Write({}, locks_[1].handle, 0, data)));
  EXPECT_TRUE(Run(1, GetFilesystem(1).Sync(locks_[1].handle)));
  EXPECT_TRUE(HasErrorCode(Run(0, GetFilesystem(0).Read(locks_[0].handle, 0, data)), EIO));
}

TEST_F(AdvisoryLockHolderTest, LossIsReportedAfterAnotherReleaseFoundTheFileReclaimed) {
  FileLock other = {.range = {.mode = LockMode::kShared, .last_offset = 0}, .owner = 1};
  other.handle = Run(0, GetFilesystem(0).Open({}, id_, O_RDWR)).value();
  locks_[0].range.first_offset = 1;
  ASSERT_TRUE(Run(0, GetFilesystem(0).SetLock(locks_[0])));
  ASSERT_TRUE(Run(0, GetFilesystem(0).SetLock(other)));
  // Node 0 learns of its takeover only after the file has been reclaimed.
  const SimulatedProcess& holder = *cluster_.GetNode(0).process;
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.process == &holder && command.priority == Priority::kHeartbeat;
  };
  cluster_.RecordFault(3 * cluster_.GetLeasePeriod());
  GetFilesystem(1).Release(locks_[1].handle);
  ASSERT_TRUE(Run(1, GetFilesystem(1).Unlink({}, {cluster_.GetRoot(), "file"})));
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod() * 3 / 2);
  GetFilesystem(0).Release(other.handle);
  cluster_.GetWorld().RunFor(1s);
  cluster_.Heal();
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod());
  EXPECT_TRUE(HasErrorCode(Run(0, GetFilesystem(0).Flush(locks_[0].handle)), EIO));
}

// Virtual time advances only while a command is in flight.
TEST_F(AdvisoryLockHolderTest, CloseWithoutLocalLocksSendsNoCommand) {
  ASSERT_TRUE(Run(1, GetFilesystem(1).SetLock(locks_[1])));
  EXPECT_TRUE(HasErrorCode(Run(0, GetFilesystem(0).SetLock(locks_[0])), EAGAIN));
  const Instant start_time = cluster_.GetWorld().Now();
  cluster_.GetWorld().Run(*cluster_.GetNode(0).process,
                          GetFilesystem(0).ReleaseLocks(id_, locks_[0].owner));
  EXPECT_EQ(cluster_.GetWorld().Now(), start_time);
}

}  // namespace
}  // namespace diskbound
