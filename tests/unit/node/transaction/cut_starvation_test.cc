// The progress of transactions while other calls keep ending the epoch.
#include "support/burst_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class CutStarvationTest : public BurstFixture {
 protected:
  // As in the profile `slow`.
  static constexpr Duration kSlowRoundTripTime = 5ms;

  Task<Status> MoveNewDirectory(Filesystem& filesystem, InodeId source, InodeId target,
                                std::string name) {
    CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {source, name}, S_IFDIR | 0755));
    co_return co_await filesystem.Rename(caller, {source, name}, {target, name},
                                         RenameMode::kNoReplace);
  }

  Task<Status> RemoveNewTree(Filesystem& filesystem, InodeId parent, std::string name) {
    CO_ASSIGN_OR_RETURN(const Attributes directory,
                        co_await filesystem.MakeNode(caller, {parent, name}, S_IFDIR | 0755));
    CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {directory.id, name}, S_IFREG));
    co_return co_await filesystem.RemoveTree(caller, {parent, name});
  }

  Task<Status> PublishFile(Filesystem& filesystem, InodeId directory, std::string name) {
    const EntryName temporary = {directory, name + ".tmp"};
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await filesystem.Create(caller, temporary, 0644, O_WRONLY));
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, 0, record));
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(file.handle));
    filesystem.Release(file.handle);
    co_return co_await filesystem.Rename(caller, temporary, {directory, name},
                                         RenameMode::kNoReplace);
  }

  // Node 0 publishes files outside every project, while node 1 repeats `step` without a pause.
  void ExpectSlowNodeToProgress(const Step& step) {
    const Duration latency = 30ms * ScaleLoad(1);
    const InodeId tiles = MakeNode(0, {root, "tiles"}, S_IFDIR).value().id;
    InterceptFirstNode(latency);
    GetWorld().RunFor(4s);
    const LoopResult& peer = StartLoop(1, step);
    GetWorld().RunFor(500ms);
    const LoopResult& slow = StartLoop(0, [&](Filesystem& filesystem, std::string name) {
      return PublishFile(filesystem, tiles, std::move(name));
    });
    StopLoopsAfter(latency * 300);
    RecordProperty(
        "result",
        fmt::format("slow node: {} files, at most {} ms; peer: {} steps, {} ms", slow.success_count,
                    slow.max_step_time / 1ms, peer.success_count, peer.max_step_time / 1ms));
    EXPECT_EQ(slow.error_count + peer.error_count, 0);
    EXPECT_LT(slow.max_step_time / latency, 120);
    EXPECT_LT(peer.max_step_time / latency, 40);
  }
};

// Bug 2704.
TEST_F(CutStarvationTest, SlowNodeWritesWhilePeerMovesDirectoriesBetweenProjects) {
  ASSERT_NO_FATAL_FAILURE(StartNodes(2));
  const InodeId source = MakeProject("source");
  const InodeId target = MakeProject("target");
  ExpectSlowNodeToProgress([&](Filesystem& filesystem, std::string name) {
    return MoveNewDirectory(filesystem, source, target, std::move(name));
  });
}

TEST_F(CutStarvationTest, SlowNodeWritesWhilePeerRemovesTreesInAProject) {
  ASSERT_NO_FATAL_FAILURE(StartNodes(2));
  const InodeId project = MakeProject("project");
  ExpectSlowNodeToProgress([&](Filesystem& filesystem, std::string name) {
    return RemoveNewTree(filesystem, project, std::move(name));
  });
}

// Bug 2705.
TEST_F(CutStarvationTest, NodesMoveDirectoriesBetweenProjectsInTurn) {
  const size_t node_count = std::min<size_t>(ScaleLoad(32), 256);
  ASSERT_NO_FATAL_FAILURE(StartNodes(node_count));
  const InodeId source = MakeProject("source");
  const InodeId target = MakeProject("target");
  SetRoundTripTime(kSlowRoundTripTime);
  GetWorld().RunFor(2s);
  for (size_t index = 0; index < node_count; ++index) {
    StartLoop(index, [&](Filesystem& filesystem, std::string name) {
      return MoveNewDirectory(filesystem, source, target, std::move(name));
    });
  }
  StopLoopsAfter(45s);
  LoopResult total;
  for (const LoopResult& loop : loops) {
    total.success_count += loop.success_count;
    total.error_count += loop.error_count;
    total.max_step_time = std::max(total.max_step_time, loop.max_step_time);
  }
  RecordProperty("result", fmt::format("{} moves, {} errors, at most {} ms", total.success_count,
                                       total.error_count, total.max_step_time / 1ms));
  EXPECT_EQ(total.error_count, 0);
  EXPECT_LT(total.max_step_time / 1ms, cluster->GetLeasePeriod() / 1ms);
}

// Bug 2710.
TEST_F(CutStarvationTest, SimultaneousSnapshotsSucceedWithinALeasePeriod) {
  static constexpr size_t kNodeCount = 48;
  ASSERT_NO_FATAL_FAILURE(StartNodes(kNodeCount));
  std::vector<InodeId> projects;
  projects.reserve(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) {
    projects.push_back(MakeProject(std::to_string(index)));
  }
  SetRoundTripTime(kSlowRoundTripTime);
  GetWorld().RunFor(3s);
  const BurstResult result = RunBurst(
      ScaleLoad(kNodeCount), kNodeCount, [&](Filesystem& filesystem, size_t index) -> Task<Status> {
        const project_protocol::SnapshotRequest request = {std::to_string(index)};
        CO_RETURN_IF_ERROR(co_await Projects(filesystem)
                               .CreateSnapshot(caller, projects[index % kNodeCount], request));
        co_return Status();
      });
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.duration / 1ms, cluster->GetLeasePeriod() / 1ms);
}

// Bug 2713.
TEST_F(CutStarvationTest, ScheduledSnapshotsShareAnEpochBesideOtherCuts) {
  ASSERT_NO_FATAL_FAILURE(StartNodes(2));
  std::vector<InodeId> projects;
  const size_t count = ScaleLoad(25);
  for (size_t index = 0; index < count; ++index) {
    // These names need several pages of the catalog.
    projects.push_back(MakeProject(fmt::format("{:_<{}}", index, 4000 / count)));
    ASSERT_OK(RunTask(
        0, Projects(GetFilesystem(0)).SetSchedule(caller, projects.back(), {.keep_hourly = 2})));
  }
  GetWorld().RunFor(cluster->GetLeasePeriod());
  StartLoop(1, [&](Filesystem& filesystem, std::string name) {
    return MoveNewDirectory(filesystem, projects.front(), projects.back(), std::move(name));
  });
  for (size_t index = 0; index < 2; ++index) {
    cluster->GetNode(index).machine->wall_clock_offset += 1h;
  }
  StopLoopsAfter(2s);
  GetWorld().RunFor(cluster->GetLeasePeriod());
  const auto list = RunTask(
      1, Projects(GetFilesystem(1)).ListProjects(caller, root, {.includes_snapshots = true}));
  std::set<uint32_t> epochs;
  for (const project_protocol::ProjectInfo& project : std::span(list.value().projects).subspan(1)) {
    ASSERT_EQ(project.snapshots.size(), 2);
    epochs.insert(project.snapshots.back().epoch);
  }
  EXPECT_EQ(epochs.size(), 1);
}

}  // namespace
}  // namespace diskbound
