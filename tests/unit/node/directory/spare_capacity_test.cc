// The round trips of a publish in a shared directory, and when a node spends commands to save some.
#include "base/coverage.h"
#include "support/directory_key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class SpareCapacityTest : public DirectoryKeyFixture {
 protected:
  // Large against the simulated LUN's random latency.
  static constexpr Duration kLatency = 20ms;
  // Leaves the directory's times less than a second old.
  static constexpr Duration kPause = 500ms;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(DirectoryKeyFixture::SetUp());
    lun_.SetInterceptor(
        [](const LunCommand& /*command*/, CommandPlan& plan) { plan.request_delay = kLatency; });
  }

  // Sends the requests of a path walk for each of `names` in "outer".
  Task<> WalkPaths(Filesystem& node, std::vector<std::string> names,
                   std::optional<int> open_flags) {
    std::vector<PathHint> hints;
    for (const std::string& name : names) {
      hints.push_back({.directory = outer_,
                       .names = {name},
                       .open_flags = open_flags,
                       .changes_entry = name == names.back()});
    }
    const PathWalkPointer walk = node.BeginWalk(user_, hints);
    for (const std::string& name : names) {
      const EntryName entry = {outer_, name};
      std::ignore = co_await node.Lookup(user_, entry, walk);
    }
  }
  Task<Status> PublishTile(Filesystem& node) {
    constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
    const EntryName source = {outer_, "tile.tmp"};
    const EntryName target = {outer_, "tile"};
    co_await WalkPaths(node, std::vector{source.name}, kFlags);
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await node.Create(user_, source, 0644, kFlags));
    CO_RETURN_IF_ERROR(co_await Append(node, file.handle, "contents"));
    CO_RETURN_IF_ERROR(co_await node.Sync(file.handle));
    node.Release(file.handle);
    co_await WalkPaths(node, std::vector{source.name, target.name}, std::nullopt);
    co_return co_await node.Rename(user_, source, target, RenameMode::kReplace);
  }
  // Each of `nodes` in turn publishes and unlinks a tile, eight times. Returns the round trips of
  // the last publish.
  int64_t PublishInTurns(const std::vector<Filesystem*>& nodes) {
    Duration duration{};
    for (size_t index = 0; index < 8 * nodes.size(); ++index) {
      const Instant start_time = world_.Now();
      EXPECT_TRUE(Run(PublishTile(*nodes[index % nodes.size()])));
      duration = world_.Now() - start_time;
      world_.RunFor(kPause);
      EXPECT_TRUE(Run(nodes[index % nodes.size()]->Unlink(user_, {outer_, "tile"})));
      world_.RunFor(kPause / 4);
    }
    return duration / kLatency;
  }
  static uint64_t CountCleanups() { return GetBranchCount("directory.intent_cleaned_up"); }
};

TEST_P(SpareCapacityTest, PublishAfterAPeersTakesEightRoundTrips) {
  EXPECT_EQ(PublishInTurns({&first_, &second_}), 8);
}

TEST_P(SpareCapacityTest, NodeWithoutPeersCleansNothingUp) {
  PublishInTurns({&first_});
  const uint64_t cleanup_count = CountCleanups();
  PublishInTurns({&first_});
  EXPECT_EQ(CountCleanups(), cleanup_count);
}

TEST_P(SpareCapacityTest, BusyNodeCleansNothingUp) {
  constexpr int kFileCount = 48;
  const auto get_entry = [&](int index) { return EntryName{outer_, std::to_string(index)}; };
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(Run(second_.MakeNode(root_, get_entry(index), S_IFREG)));
  }
  uint64_t cleanup_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    cleanup_count = index <= kFileCount / 4 ? CountCleanups() : cleanup_count;
    ASSERT_OK(Run(first_.Unlink(root_, get_entry(index))));
  }
  EXPECT_EQ(CountCleanups(), cleanup_count);
}

TEST_P(SpareCapacityTest, CleanupKeepsAPeersDeferredIntent) {
  PublishInTurns({&first_, &second_});
  const EntryName source = {outer_, "other.tmp"};
  const FileHandle handle = Run(second_.Create(user_, source, 0644, O_WRONLY)).value().handle;
  ASSERT_OK(Run(second_.Sync(handle)));
  const uint64_t cleanup_count = CountCleanups();
  ASSERT_OK(Run(PublishTile(first_)));
  world_.RunFor(kLatency * 2);
  EXPECT_GT(CountCleanups(), cleanup_count);
  const uint64_t rename_count = GetBranchCount("deferred.rename_taken");
  ASSERT_OK(Run(second_.Rename(user_, source, {outer_, "other"}, RenameMode::kReplace)));
  EXPECT_EQ(GetBranchCount("deferred.rename_taken"), rename_count + 1);
  EXPECT_TRUE(Run(SendLookup({outer_, "other"})));
  EXPECT_EQ(RunForErrno(SendLookup(source)), ENOENT);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SpareCapacityTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
