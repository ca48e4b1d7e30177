// Listings that start from cached buckets. Every test ends with the simulator's final check.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

// Enough long names for a trie of several levels.
constexpr size_t kEntryCount = 40;
// Long beside everything else that a listing waits for.
constexpr Duration kReadDelay = 20ms;

class ListingTest : public FencingModeTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    directory = MakeDirectory(cluster, 0, {cluster.GetRoot(), "directory"});
    AddEntries(0, 0, kEntryCount);
    ASSERT_EQ(CountEntries(), kEntryCount);
  }
  void TearDown() override {
    cluster.Heal();
    if (!HasFailure()) {
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  void AddEntries(size_t node_index, size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      MakeDirectory(cluster, node_index, {directory, MakeLongName(index)});
    }
  }
  void RemoveEntries(size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      ASSERT_EQ(
          cluster.Run(0, {.type = kRemoveDirectory, .entry = {directory, MakeLongName(index)}})
              .error,
          0);
    }
    // The merges run in the background.
    cluster.GetWorld().RunFor(1s);
  }

  const Operation& ListDirectory() { return cluster.Run(1, {.type = kList, .inode = directory}); }
  size_t CountEntries() {
    const Operation& list = ListDirectory();
    EXPECT_EQ(list.error, 0);
    return list.listing.entries.size();
  }

  int64_t CountRoundTrips(size_t expected_entry_count) {
    cluster.GetHooks().intercept_command = [](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kRead) {
        plan.request_delay = kReadDelay;
      }
    };
    const SimulatedProcess& process = *cluster.GetNode(1).process;
    const Instant start = process.Now();
    EXPECT_EQ(CountEntries(), expected_entry_count);
    cluster.GetHooks().intercept_command = nullptr;
    return (process.Now() - start) / kReadDelay;
  }

  SimulatedCluster cluster{1, GetOptions(2)};
  InodeId directory;
};

TEST_P(ListingTest, UnchangedDirectoryTakesOneRoundTrip) {
  EXPECT_EQ(CountRoundTrips(kEntryCount), 1);
}

TEST_P(ListingTest, DirectoryChangedByTheListerTakesOneRoundTrip) {
  AddEntries(1, kEntryCount, kEntryCount + 5);
  EXPECT_EQ(CountRoundTrips(kEntryCount + 5), 1);
}

TEST_P(ListingTest, FirstListingAfterAStatTakesOneRoundTrip) {
  constexpr size_t kShortNameCount = 100;
  directory = MakeDirectory(cluster, 0, {cluster.GetRoot(), "other"});
  for (size_t index = 0; index < kShortNameCount; ++index) {
    MakeDirectory(cluster, 0, {directory, std::to_string(index)});
  }
  ASSERT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = directory}).error, 0);
  cluster.GetWorld().RunFor(1s);
  EXPECT_EQ(CountRoundTrips(kShortNameCount), 1);
}

TEST_P(ListingTest, ShowsThePeersSplitsAndMerges) {
  AddEntries(0, kEntryCount, 2 * kEntryCount);
  EXPECT_EQ(CountEntries(), 2 * kEntryCount);
  RemoveEntries(1, 2 * kEntryCount);
  EXPECT_EQ(CountEntries(), 1);
  RemoveEntries(0, 1);
  AddEntries(0, 0, kEntryCount);
  EXPECT_EQ(CountEntries(), kEntryCount);
  RemoveEntries(0, kEntryCount);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(ListingTest, RetainedPassHidesNoChange) {
  // Enough for over 128 blocks, above which a listing retains its last pass.
  constexpr size_t kLargeCount = 700;
  AddEntries(0, kEntryCount, kLargeCount);
  EXPECT_EQ(CountEntries(), kLargeCount);
  AddEntries(0, kLargeCount, kLargeCount + 20);
  EXPECT_EQ(CountEntries(), kLargeCount + 20);
  AddEntries(1, kLargeCount + 20, kLargeCount + 40);
  EXPECT_EQ(CountEntries(), kLargeCount + 40);
  RemoveEntries(0, 1);
  EXPECT_EQ(CountEntries(), kLargeCount + 39);
  RemoveEntries(1, kLargeCount);
  EXPECT_EQ(CountEntries(), 40);
  RemoveEntries(kLargeCount, kLargeCount + 40);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(ListingTest, FailsOnceAPeerHasRemovedTheDirectory) {
  RemoveEntries(0, kEntryCount);
  ASSERT_EQ(
      cluster.Run(0, {.type = kRemoveDirectory, .entry = {cluster.GetRoot(), "directory"}}).error,
      0);
  EXPECT_EQ(ListDirectory().error, ENOENT);
}

INSTANTIATE_TEST_SUITE_P(, ListingTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
