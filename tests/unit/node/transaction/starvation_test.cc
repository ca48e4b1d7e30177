// The progress of a node with 100 ms of latency beside fast peers, and theirs after its death.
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
    ASSERT_GE(solo_count, 25);
    EXPECT_GE(RunOnAllNodes(step, 40s).success_count * 2, solo_count);
  }
};

TEST_F(StarvationTest, SlowNodeKeepsHalfOfItsRateInSmallDirectory) {
  ExpectHalfOfSoloRate(true);
  GetWorld().RunFor(20s);
  EXPECT_TRUE(ReadRecord<LeafBucket>(root.GetAddress(kRootBucketIndex)))
      << "the deferred merges did not run";
}

TEST_F(StarvationTest, SlowNodeKeepsHalfOfItsRateInGrowingDirectory) {
  ExpectHalfOfSoloRate(false);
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
    StartLoop(index, [this](Filesystem& filesystem, const std::string&) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await filesystem.SetAttributes(caller, root, {.mode = 0755}));
      co_return Status();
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

}  // namespace
}  // namespace diskbound
