// The commands that directory changes and lookups need, on a LUN with a constant latency.
#include "simulator/scenario_support.h"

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

TEST_P(RoundTripTest, OneJournalReadDecidesTheIntentsOfAllPeers) {
  std::vector<InodeId> directories;
  for (size_t index = 1; index < kNodeCount; ++index) {
    directories.push_back(MakeDirectory(cluster, 0, {cluster.GetRoot(), std::to_string(index)}));
    MakeDirectory(cluster, index, {directories.back(), "child"});
  }
  EXPECT_EQ(LookUpMissingName(directories[0], "missing"), 2);
  EXPECT_EQ(LookUpMissingName(directories[1], "missing"), 1);
  EXPECT_EQ(LookUpMissingName(directories[2], "missing"), 1);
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
  const uint64_t first_sector = cluster.GetSuperblock().GetJournalAddress(0).sector;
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
  EXPECT_EQ(GetLockHolder(empty.inode), 0);
  ASSERT_TRUE(cluster.Run(1, {.type = kWrite, .opener = &empty, .size = 100}).HasSucceeded());
  EXPECT_NE(GetLockHolder(empty.inode), 0);
  EXPECT_EQ(cluster.Run(0, {.type = kGetAttributes, .inode = empty.inode}).attributes.size, 100);
  const Operation& next = CreateFile(cluster, 1, {directory, "next"}, 0);
  EXPECT_NE(GetLockHolder(next.inode), 0);
  CloseFile(cluster, empty);
  CloseFile(cluster, next);
}

TEST_P(RoundTripTest, DirectoryChangeDoesNotWaitForAnEarlierCommit) {
  const Operation& opener = CreateFile(cluster, 0, {cluster.GetRoot(), "file"}, 100);
  SimulatedProcess& process = *cluster.GetNode(0).process;
  const auto flush = world.Start(process, cluster.Execute(0, {.type = kFlush, .opener = &opener}));
  world.RunFor(kRoundTrip / 4);
  const Instant start = world.Now();
  MakeDirectory(cluster, 0, {cluster.GetRoot(), "directory"});
  EXPECT_LT(world.Now() - start, kRoundTrip * 5 / 2);
  ASSERT_OK(cluster.WaitUntil([&] { return flush->has_value(); }, 1s, "the flush"));
  EXPECT_TRUE(flush->value()->HasSucceeded());
  cluster.Release(opener);
}

INSTANTIATE_TEST_SUITE_P(, RoundTripTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
