// The progress of a node with a high latency beside fast peers, and theirs after its death.
#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class StarvationTest : public ContentionFixture {
 protected:
  static constexpr size_t kClusterSize = 6;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(kClusterSize));
    SlowDownFirstNode();
  }

  // Like the kernel, looks up each name before it changes it.
  Task<Status> PublishFile(Filesystem& filesystem, std::string name, bool removes_file) {
    const EntryName temporary = {root, name + ".tmp"};
    const EntryName target = {root, name};
    std::ignore = co_await filesystem.Lookup(caller, temporary);
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await filesystem.Create(caller, temporary, 0644, O_WRONLY));
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, 0, record));
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(file.handle));
    filesystem.Release(file.handle);
    CO_RETURN_IF_ERROR(co_await filesystem.Lookup(caller, temporary));
    std::ignore = co_await filesystem.Lookup(caller, target);
    CO_RETURN_IF_ERROR(
        co_await filesystem.Rename(caller, temporary, target, RenameMode::kNoReplace));
    if (!removes_file) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await filesystem.Lookup(caller, target));
    co_return co_await filesystem.Unlink(caller, target);
  }

  Task<Status> ToggleSharedName(Filesystem& filesystem) {
    const EntryName entry = {root, "shared"};
    const Result<Attributes> created = co_await filesystem.MakeNode(caller, entry, S_IFREG);
    if (!HasErrorCode(created, EEXIST)) {
      co_return created.map([](const Attributes&) {});
    }
    const Status status = co_await filesystem.Unlink(caller, entry);
    co_return HasErrorCode(status, ENOENT) ? Status() : status;
  }

  Task<Status> ChangeRootMode(Filesystem& filesystem) {
    CO_RETURN_IF_ERROR(co_await filesystem.SetAttributes(caller, root, {.mode = 0755}));
    co_return Status();
  }

  // Runs `step` on every node, and returns the result of the slow one.
  LoopResult RunOnAllNodes(const Step& step, Duration duration) {
    loops.clear();
    for (size_t index = 0; index < kClusterSize; ++index) {
      StartLoop(index, step);
    }
    StopLoopsAfter(duration);
    for (size_t index = 0; index < kClusterSize; ++index) {
      RecordProperty(fmt::format("node{}", index),
                     fmt::format("{} steps, at most {} ms", loops[index].success_count,
                                 loops[index].max_step_time / 1ms));
      EXPECT_EQ(loops[index].error_count, 0) << "node " << index;
      EXPECT_GE(loops[index].success_count, loops.front().success_count) << "node " << index;
    }
    return loops.front();
  }

  void ExpectHalfOfSoloRate(bool removes_files) {
    // Faster peers only make the simulation longer.
    cluster->GetLun().GetOptions().max_latency = 4ms;
    const Step step = [=, this](Filesystem& filesystem, std::string name) {
      return PublishFile(filesystem, std::move(name), removes_files);
    };
    StartLoop(0, step);
    StopLoopsAfter(40s);
    const size_t solo_count = loops.front().success_count;
    RecordProperty("solo", std::to_string(solo_count));
    ASSERT_GE(solo_count, 24);
    EXPECT_GE(RunOnAllNodes(step, 40s).success_count * 2, solo_count);
  }
};

TEST_F(StarvationTest, SlowNodeKeepsHalfOfItsRateInSmallDirectory) {
  ExpectHalfOfSoloRate(/*removes_files=*/true);
  GetWorld().RunFor(20s);
  EXPECT_TRUE(ReadRecord<LeafBucket>(root.GetAddress(kRootBucketIndex)))
      << "the deferred merges did not run";
}

TEST_F(StarvationTest, SlowNodeKeepsHalfOfItsRateInGrowingDirectory) {
  ExpectHalfOfSoloRate(/*removes_files=*/false);
}

TEST_F(StarvationTest, SlowNodeProgressesInRaceForOneName) {
  const Step step = [this](Filesystem& filesystem, const std::string&) {
    return ToggleSharedName(filesystem);
  };
  EXPECT_LT(RunOnAllNodes(step, 15s).max_step_time / 1ms, 5000);
}

TEST_F(StarvationTest, SlowNodeMovesDirectoriesBetweenSharedParents) {
  const InodeId source = MakeNode(1, {root, "source"}, S_IFDIR)->id;
  const InodeId target =
      MakeNode(1, {MakeNode(1, {root, "parent"}, S_IFDIR)->id, "target"}, S_IFDIR)->id;
  const Step step = [&](Filesystem& filesystem, std::string name) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {source, name}, S_IFDIR));
    co_return co_await filesystem.Rename(caller, {source, name}, {target, name},
                                         RenameMode::kNoReplace);
  };
  EXPECT_LT(RunOnAllNodes(step, 20s).max_step_time / 1ms, 8000);
}

TEST_F(StarvationTest, IntentAndClaimsOfDeadSlowNodeDelayPeersBriefly) {
  const Instant crash_time = GetWorld().Now() + 5s;
  InterceptFirstNode(kSlowLatency, [&](const LunCommand& command, CommandPlan& plan) {
    if (GetWorld().Now() >= crash_time && WritesRecord<Journal>(command)) {
      plan.is_request_lost = true;
      GetWorld().Schedule(0s, [&] { cluster->CrashNode(0); });
    }
  });
  for (size_t index = 0; index < kClusterSize; ++index) {
    StartLoop(index, [this](Filesystem& filesystem, const std::string&) {
      return ChangeRootMode(filesystem);
    });
  }
  GetWorld().RunFor(10s);
  ASSERT_FALSE(cluster->GetNode(0).IsRunning());
  loops.front().is_finished = true;
  StopLoopsAfter(0s);
  for (size_t index = 1; index < kClusterSize; ++index) {
    RecordProperty(fmt::format("node{}", index), std::to_string(loops[index].max_step_time / 1ms));
    EXPECT_EQ(loops[index].error_count, 0);
    EXPECT_LT(loops[index].max_step_time / 1ms, 1700);
  }
}

// The parameter is the time in milliseconds for which the root bucket stays split.
class SlowDescentTest : public StarvationTest, public testing::WithParamInterface<int> {};

TEST_P(SlowDescentTest, LookupEndsWhilePeerSplitsAndMergesTheTrie) {
  // The root is nearly always an interior bucket, whose children last less than 2 * kSlowLatency.
  StartLoop(1, [this](Filesystem& filesystem, std::string prefix) -> Task<Status> {
    Runtime& runtime = *cluster->GetNode(1).process;
    std::vector<EntryName> entries;
    for (char letter = 'a'; letter <= 'c'; ++letter) {
      entries.push_back({root, prefix + std::string(200, letter)});
      CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, entries.back(), S_IFREG));
    }
    co_await runtime.Sleep(1ms * GetParam());
    for (const EntryName& entry : entries) {
      CO_RETURN_IF_ERROR(co_await filesystem.Unlink(caller, entry));
    }
    while (!ReadRecord<LeafBucket>(root.GetAddress(kRootBucketIndex))) {
      co_await runtime.Sleep(100us);
    }
    co_return Status();
  });
  const LoopResult& lookups =
      StartLoop(0, [this](Filesystem& filesystem, std::string name) -> Task<Status> {
        const Result<Attributes> result = co_await filesystem.Lookup(caller, {root, name});
        EXPECT_TRUE(HasErrorCode(result, ENOENT));
        co_return Status();
      });
  StopLoopsAfter(20s);
  EXPECT_LT(lookups.max_step_time / 1ms, 4000);
  EXPECT_EQ(loops.front().error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Durations, SlowDescentTest, testing::Values(120, 150));

TEST_F(StarvationTest, NodeWithOneSecondOfLatencyWinsAContendedRecord) {
  cluster->GetLun().GetOptions().max_latency = 4ms;
  InterceptFirstNode(1s);
  GetWorld().RunFor(20s);
  const Step step = [this](Filesystem& filesystem, const std::string&) {
    return ChangeRootMode(filesystem);
  };
  EXPECT_LT(RunOnAllNodes(step, 30s).max_step_time / 1ms, 15000);
}

using ManyPeersStarvationTest = ContentionFixture;

TEST_F(ManyPeersStarvationTest, PeersThatEachMakeFewAttemptsYield) {
  constexpr size_t kClusterSize = 16;
  ASSERT_NO_FATAL_FAILURE(StartNodes(kClusterSize));
  SlowDownFirstNode();
  for (size_t index = 0; index < kClusterSize; ++index) {
    StartLoop(index, [this, index](Filesystem& filesystem, const std::string&) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await filesystem.SetAttributes(caller, root, {.mode = 0755}));
      co_await cluster->GetNode(index).process->Sleep(1600ms);
      co_return Status();
    });
    GetWorld().RunFor(100ms);
  }
  StopLoopsAfter(30s);
  for (const LoopResult& loop : loops) {
    EXPECT_EQ(loop.error_count, 0);
    EXPECT_LT(loop.max_step_time / 1ms, 6000);
  }
}

}  // namespace
}  // namespace diskbound
