// The commands that directory changes and lookups need, on a LUN with a constant latency.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

constexpr size_t kNodeCount = 4;
constexpr Duration kRoundTrip = 200us;

class RoundTripTest : public FencingModeTest {
 protected:
  void SetUp() override {
    LunOptions& options = cluster.GetLun().GetOptions();
    options.min_latency = options.max_latency = kRoundTrip / 2;
    options.faults.split_probability = 0;
    ASSERT_OK(cluster.MountAll());
  }
  void TearDown() override { ASSERT_OK(RunFinalCheck(cluster)); }

  // Returns the number of serial round trips.
  int64_t LookUpMissingName(InodeId directory, const std::string& name) {
    const Instant start = world.Now();
    EXPECT_EQ(cluster.Run(0, {.type = kLookup, .entry = {directory, name}}).error, ENOENT);
    return (world.Now() - start) / kRoundTrip;
  }

  Incarnation GetLockHolder(InodeId id) {
    const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
    return view.ReadRecord<Inode>(id.GetAddress()).value().writer;
  }

  // Returns a directory of node 1 whose trie has at least three levels.
  InodeId FillDirectory() {
    const InodeId directory = MakeDirectory(cluster, 1, {cluster.GetRoot(), "large"});
    for (size_t index = 0; index < 300; ++index) {
      CloseFile(cluster, CreateFile(cluster, 1, {directory, MakeLongName(index)}, 0));
    }
    return directory;
  }

  SimulatedCluster cluster{1, GetOptions(kNodeCount)};
  World& world = cluster.GetWorld();
};

TEST_P(RoundTripTest, EachPeersJournalIsReadOnce) {
  std::vector<InodeId> directories;
  for (size_t index = 1; index < kNodeCount; ++index) {
    directories.push_back(MakeDirectory(cluster, 0, {cluster.GetRoot(), std::to_string(index)}));
    MakeDirectory(cluster, index, {directories.back(), "child"});
  }
  for (const InodeId directory : directories) {
    EXPECT_EQ(LookUpMissingName(directory, "missing"), 2);
    EXPECT_EQ(LookUpMissingName(directory, "other"), 1);
  }
}

TEST_P(RoundTripTest, OneReadFindsTheSplitsOfAllSiblings) {
  constexpr int64_t kLookupCount = 400;
  const InodeId directory = FillDirectory();
  int64_t round_trip_count = 0;
  for (int64_t index = 0; index < kLookupCount; ++index) {
    round_trip_count += LookUpMissingName(directory, std::to_string(index));
  }
  // The trie has about 140 interior buckets, and about half of them are learned as siblings.
  EXPECT_LT(round_trip_count - kLookupCount, 80);
}

TEST_P(RoundTripTest, UnreadableNeighborsDoNotFailALookup) {
  const InodeId directory = FillDirectory();
  size_t refusal_count = 0;
  const SectorNumber first_sector = cluster.GetSuperblock().GetJournalTableSector();
  cluster.GetLun().SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kRead && command.sector >= first_sector &&
                      command.data.size() > kSectorSize &&
                      cluster.GetNodeIndex(*command.process) == 0;
    refusal_count += plan.is_refused ? 1 : 0;
  });
  EXPECT_TRUE(
      cluster.Run(0, {.type = kLookup, .entry = {directory, MakeLongName(7)}}).HasSucceeded());
  EXPECT_GE(refusal_count, 2);
  cluster.GetLun().SetInterceptor({});
}

TEST_P(RoundTripTest, FilesAreCreatedUnlockedUntilTheNodeWrites) {
  const InodeId directory = FillDirectory();
  const Operation& empty = CreateFile(cluster, 1, {directory, "empty"}, 0);
  EXPECT_EQ(GetLockHolder(empty.inode), kNoIncarnation);
  ASSERT_TRUE(cluster.Run(1, {.type = kWrite, .opener = &empty, .size = 100}).HasSucceeded());
  EXPECT_NE(GetLockHolder(empty.inode), kNoIncarnation);
  EXPECT_EQ(cluster.Run(0, {.type = kGetAttributes, .inode = empty.inode}).attributes.size, 100);
  const Operation& next = CreateFile(cluster, 1, {directory, "next"}, 0);
  EXPECT_NE(GetLockHolder(next.inode), kNoIncarnation);
  CloseFile(cluster, empty);
  CloseFile(cluster, next);
}

TEST_P(RoundTripTest, DirectoryChangeDoesNotWaitForAnEarlierCommit) {
  const Operation& opener = CreateFile(cluster, 0, {cluster.GetRoot(), "file"}, 100);
  SimulatedProcess& process = *cluster.GetNode(0).process;
  // Its commit starts a quarter of a round trip before that of the change, which takes three.
  const auto flush_after_delay = [&]() -> decltype(cluster.Execute(0, {})) {
    co_await process.Sleep(kRoundTrip * 3 / 4);
    co_return co_await cluster.Execute(0, {.type = kFlush, .opener = &opener});
  };
  const auto flush = world.Start(process, flush_after_delay());
  const Instant start = world.Now();
  MakeDirectory(cluster, 0, {cluster.GetRoot(), "directory"});
  EXPECT_LT(world.Now() - start, kRoundTrip * 7 / 2);
  ASSERT_OK(cluster.WaitUntil([&] { return flush->has_value(); }, 1s, "the flush"));
  EXPECT_TRUE(flush->value()->HasSucceeded());
  cluster.Release(opener);
}

TEST_P(RoundTripTest, FlushesShareTheCommitsOfQueuedDirectoryChanges) {
  constexpr size_t kThreadCount = 4;
  constexpr size_t kFileCount = 200;
  SimulatedProcess& process = *cluster.GetNode(0).process;
  std::set<SectorNumber> journal_sectors;
  for (size_t index = 0; index < kNodeCount; ++index) {
    journal_sectors.insert(
        cluster.GetSuperblock().GetJournalAddress(kFirstIncarnation + index).sector);
  }
  size_t commit_count = 0;
  cluster.GetLun().SetInterceptor([&](const LunCommand& command, CommandPlan& /*plan*/) {
    const bool is_journal = journal_sectors.contains(command.sector);
    commit_count += is_journal && command.kind == Command::Kind::kCompareAndWrite ? 1 : 0;
  });
  Semaphore directory_lock(process, 1);
  size_t started_count = 0;
  size_t finished_count = 0;
  const auto run_thread = [&]() -> Task<> {
    while (started_count < kFileCount) {
      const EntryName entry = {cluster.GetRoot(), std::to_string(started_count++)};
      Semaphore::Permit permit = co_await directory_lock.Acquire();
      // The lookups of a rename, so that the next change begins after the flush is ready.
      co_await process.Sleep(kRoundTrip * 2);
      const Operation* const opener =
          co_await cluster.Execute(0, {.type = kCreate, .entry = entry, .flags = O_RDWR});
      permit.reset();
      co_await cluster.Execute(0, {.type = kWrite, .opener = opener, .size = 100});
      // A flush takes a varying time to start, and so overlaps a change now and then.
      co_await process.Sleep(world.GetRandom().GenerateDuration(1us, kRoundTrip));
      EXPECT_TRUE(
          (co_await cluster.Execute(0, {.type = kFlush, .opener = opener}))->HasSucceeded());
      cluster.Release(*opener);
      ++finished_count;
    }
  };
  for (size_t index = 0; index < kThreadCount; ++index) {
    world.Start(process, run_thread());
  }
  ASSERT_OK(cluster.WaitUntil([&] { return finished_count == kFileCount; }, 10s, "the files"));
  cluster.GetLun().SetInterceptor({});
  EXPECT_GE(commit_count, kFileCount);
  EXPECT_LT(commit_count, kFileCount * 5 / 4);
}

TEST_P(RoundTripTest, ChangesThatOverflowTheAllocationLogShareACheckpoint) {
  std::vector<InodeId> directories(Journal::kMaxConsumedRunCount * 3 / 2);
  for (size_t index = 0; index < directories.size(); ++index) {
    directories[index] = MakeDirectory(cluster, 0, {cluster.GetRoot(), std::to_string(index)});
  }
  size_t pool_swap_count = 0;
  cluster.GetLun().SetInterceptor([&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        PeekRecordType(CopySector(command.data)) == RecordType::kPool) {
      ++pool_swap_count;
    }
  });
  size_t finished_count = 0;
  const auto make_child = [&](InodeId directory) -> Task<> {
    const Operation request = {.type = kMakeDirectory, .entry = {directory, "child"}};
    EXPECT_TRUE((co_await cluster.Execute(0, request))->HasSucceeded());
    ++finished_count;
  };
  for (const InodeId directory : directories) {
    world.Start(*cluster.GetNode(0).process, make_child(directory));
  }
  ASSERT_OK(cluster.WaitUntil([&] { return finished_count == directories.size(); }, 1s, "mkdir"));
  cluster.GetLun().SetInterceptor({});
  EXPECT_THAT(pool_swap_count, testing::AnyOf(1, 2));
}

INSTANTIATE_TEST_SUITE_P(, RoundTripTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
