// The calls of node/api/projects.h, and the maintenance that follows them.
#include "format/snapshot_ids.h"
#include "support/project_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using project_protocol::HoldKind;
using testing::ElementsAre;
using testing::IsEmpty;

class ProjectAdministrationTest : public ProjectFixture {
 protected:
  std::vector<std::string> ListProjectPaths(const std::string& path, const Credentials& caller) {
    std::vector<std::string> paths;
    const auto list = Run(Projects(second_).ListProjects(caller, GetId(path), {}));
    for (const project_protocol::ProjectInfo& project : list.value().projects) {
      paths.push_back(project.path);
    }
    return paths;
  }
  void SetHold(const std::string& name, HoldKind kind, bool is_held) {
    CHECK(Run(Projects(first_).SetHold(root_, GetId("p"), {name, kind, is_held})));
  }

  const Credentials user_ = {.uid = 7, .gid = 7};
};
INSTANTIATE_TEST_SUITE_P(Fencing, ProjectAdministrationTest, testing::Values(false),
                         GetFencingModeName);

TEST_P(ProjectAdministrationTest, ListFollowsRenamesAndPermissions) {
  MakeDirectories({"a", "private"});
  MakeProjects({"a/p", "private/q"});
  MakeDirectories({"a/p/d"});
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("private"), {.mode = 0711})));
  MovePath("a", "b");
  EXPECT_THAT(ListProjectPaths("", root_), ElementsAre("", "b/p", "private/q"));
  EXPECT_THAT(ListProjectPaths("", user_), ElementsAre("", "b/p"));
  EXPECT_THAT(ListProjectPaths("b", user_), ElementsAre("..", "p"));
  EXPECT_THAT(ListProjectPaths("b/p/d", user_), ElementsAre(".."));
}

TEST_P(ProjectAdministrationTest, OnlyRootAndTheOwnerChangeSnapshots) {
  MakeProjects({"p"});
  MakeDirectories({"d"});
  TakeSnapshot("p", "s");
  const InodeId id = GetId("p");
  Projects projects(first_);
  ASSERT_OK(Run(first_.SetAttributes(root_, id, {.mode = 0777})));
  EXPECT_EQ(RunForErrno(projects.CreateSnapshot(user_, id, {"t"})), EPERM);
  EXPECT_EQ(RunForErrno(projects.DeleteSnapshot(user_, id, {"s"})), EPERM);
  EXPECT_EQ(RunForErrno(projects.SetHold(user_, id, {"s"})), EPERM);
  EXPECT_EQ(RunForErrno(projects.SetSchedule(user_, id, {1, 1})), EPERM);
  for (const char* path : {"p", "d"}) {
    ASSERT_OK(Run(first_.SetAttributes(root_, GetId(path), {.uid = user_.uid})));
  }
  ASSERT_OK(Run(projects.DeleteSnapshot(user_, id, {"s"})));
  EXPECT_EQ(RunForErrno(projects.DeleteProject(user_, id)), EPERM);
  EXPECT_EQ(RunForErrno(projects.CreateProject(user_, GetId("d"))), EPERM);
}

TEST_P(ProjectAdministrationTest, RefusesInvalidRequests) {
  MakeProjects({"p"});
  MakeDirectories({"p/d", "empty"});
  TakeSnapshot("p", "s");
  Projects projects(first_);
  EXPECT_EQ(RunForErrno(projects.CreateProject(root_, GetId("p"))), EEXIST);
  EXPECT_EQ(RunForErrno(projects.CreateSnapshot(root_, GetId("p"), {"s"})), EEXIST);
  EXPECT_EQ(RunForErrno(projects.CreateSnapshot(root_, GetId("p/d"), {"s"})), EINVAL);
  for (const char* name : {"", ".", "..", "a/b", "a@b"}) {
    EXPECT_EQ(RunForErrno(projects.CreateSnapshot(root_, GetId("p"), {name})), EINVAL) << name;
  }
  EXPECT_EQ(RunForErrno(projects.SetSchedule(root_, GetId("p"), {200, 100})), EINVAL);
  EXPECT_EQ(DeleteSnapshot("p", "missing"), ENOENT);
  EXPECT_EQ(RunForErrno(projects.DeleteProject(root_, GetId("p"))), ENOTEMPTY);
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p/d"))));
  EXPECT_EQ(RunForErrno(first_.RemoveDirectory(root_, GetEntry("p"))), EBUSY);
  EXPECT_EQ(
      RunForErrno(first_.Rename(root_, GetEntry("empty"), GetEntry("p"), RenameMode::kReplace)),
      EBUSY);
}

TEST_P(ProjectAdministrationTest, AllSchedulesTogetherStayWithinTheLimits) {
  MakeProjects({"a", "b", "c", "d", "e"});
  const auto set_schedule = [&](const std::string& path, project_protocol::Schedule schedule) {
    return RunForErrno(Projects(first_).SetSchedule(root_, GetId(path), schedule));
  };
  for (const char* path : {"a", "b", "c", "d", "d"}) {
    EXPECT_EQ(set_schedule(path, {.keep_hourly = 240}), 0);
  }
  EXPECT_EQ(set_schedule("e", {.keep_daily = 15}), ENOSPC);
  EXPECT_EQ(set_schedule("e", {.keep_daily = 14}), 0);
  EXPECT_EQ(set_schedule("e", {.keep_hourly = 60}), ENOSPC);
  EXPECT_EQ(set_schedule("e", {.keep_hourly = 59}), 0);
}

TEST_P(ProjectAdministrationTest, EachHoldPreventsTheDeletion) {
  MakeProjects({"p"});
  TakeSnapshot("p", "s");
  for (const HoldKind kind : {HoldKind::kUser, HoldKind::kSendBase}) {
    SetHold("s", kind, true);
    EXPECT_EQ(DeleteSnapshot("p", "s"), EBUSY);
    SetHold("s", kind, false);
  }
  EXPECT_EQ(DeleteSnapshot("p", "s"), 0);
}

TEST_P(ProjectAdministrationTest, DeletingEverythingReturnsEveryBlock) {
  MakeProjects({"p"});
  // These names need several pages of the catalog.
  const auto get_name = [](int index) { return MakeLongName(index); };
  for (int index = 0; index < 40; ++index) {
    WriteFile("p/file", get_name(index));
    TakeSnapshot("p", get_name(index));
  }
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/" + get_name(20)), (Tree{{"file", get_name(20)}}));
  CheckVolume();
  RemoveFile("p/file");
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(DeleteSnapshot("p", get_name(index * 7 % 40)), 0);
  }
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("p"))));
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p"))));
  WaitForReclamation();
  const CheckReport report = CheckVolume();
  EXPECT_EQ(report.used_block_count + report.orphan_block_count, 0);
}

TEST_P(ProjectAdministrationTest, CatalogSurvivesTheLossOfOneCopy) {
  MakeProjects({"p"});
  WriteFile("p/file", "old");
  TakeSnapshot("p", "s");
  const Superblock& superblock = first_.GetSuperblock();
  const SectorNumber root_sector = GetCatalogAddress(superblock).sector;
  const Sector image = lun_.GetStore().ReadSector(root_sector);
  const auto root =
      DecodeBody<CatalogRoot>(DecodeRecord(image, superblock.volume_key, root_sector)->body);
  for (const SectorNumber sector : {root_sector, GetFirstSector(root->pages.at(0).blocks[0])}) {
    lun_.GetStore().Write(sector, Sector{1});
  }
  EXPECT_THAT(CheckStore(lun_.GetStore(), /*verify_data=*/false).value().problems,
              testing::IsSupersetOf({testing::Field(&Problem::type, ProblemType::kBadRecord),
                                     testing::Field(&Problem::type, ProblemType::kBadChecksum)}));
  // This node has not read the last page.
  EXPECT_EQ(Run(first_.ReadSnapshotFile(GetId("p/.snapshots/s/file"), 0, 3)).value(),
            (Bytes{'o', 'l', 'd'}));
}

TEST_P(ProjectAdministrationTest, ScheduleCreatesAndExpiresExceptHeldSnapshots) {
  MakeProjects({"p"});
  TakeSnapshot("p", "manual");
  ASSERT_OK(Run(Projects(second_).SetSchedule(root_, GetId("p"), {.keep_hourly = 2})));
  world_.RunFor(kLeasePeriod);
  const std::vector<std::string> first_names = ListSnapshotNames("p");
  ASSERT_THAT(first_names, ElementsAre("manual", testing::StartsWith("hourly-")));
  SetHold(first_names[1], HoldKind::kUser, true);
  std::vector<std::string> newest_names;
  for (int hour = 0; hour < 4; ++hour) {
    machine_.wall_clock_offset += 1h;
    world_.RunFor(kLeasePeriod);
    newest_names.push_back(ListSnapshotNames("p").back());
  }
  EXPECT_THAT(ListSnapshotNames("p"),
              ElementsAre("manual", first_names[1], newest_names[2], newest_names[3]));

  machine_.wall_clock_offset += 10000h;
  world_.RunFor(kLeasePeriod);
  EXPECT_THAT(ListSnapshotNames("p"),
              ElementsAre("manual", first_names[1], newest_names[3], testing::_));
}

// Bug 2805.
TEST_P(ProjectAdministrationTest, DeletedPeriodOutlastsATakeoverButNotItsSchedule) {
  MakeProjects({"p", "q"});
  const auto set_schedule = [&](const std::string& path, uint16_t keep_count) {
    ASSERT_OK(Run(Projects(second_).SetSchedule(root_, GetId(path), {.keep_daily = keep_count})));
    world_.RunFor(2 * kLeasePeriod);
  };
  set_schedule("p", 3);
  ASSERT_EQ(DeleteSnapshot("p", ListSnapshotNames("p").at(0)), 0);
  StallFirst();
  world_.RunFor(3 * kLeasePeriod);
  Heal();
  set_schedule("q", 3);
  set_schedule("p", 4);
  EXPECT_THAT(ListSnapshotNames("p"), IsEmpty());
  EXPECT_EQ(ListSnapshotNames("q").size(), 1);

  set_schedule("p", 0);
  set_schedule("p", 3);
  ASSERT_EQ(DeleteSnapshot("p", ListSnapshotNames("p").at(0)), 0);
  machine_.wall_clock_offset += 24h;
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(ListSnapshotNames("p").size(), 1);
}

// Bug 2713.
TEST_P(ProjectAdministrationTest, ScheduledSnapshotsShareAnEpochAcrossATakeover) {
  const std::vector<std::string> paths = {"a", "b", "c"};
  MakeProjects(paths);
  for (const std::string& path : paths) {
    ASSERT_OK(Run(Projects(second_).SetSchedule(root_, GetId(path), {.keep_hourly = 1})));
  }
  const InodeId volume_root = GetId("");
  world_.RunFor(3 * kLeasePeriod);
  // The node that runs the schedules stops before each write of the catalog's root in turn.
  for (int write_count = 1; write_count <= 6; ++write_count) {
    int remaining_count = write_count;
    std::string victim;
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kCompareAndWrite &&
          command.sector == GetCatalogAddress(first_.GetSuperblock()).sector &&
          --remaining_count == 0) {
        victim = command.initiator;
      }
      plan.is_held = command.initiator == victim;
    });
    machine_.wall_clock_offset += 1h;
    world_.RunFor(5 * kLeasePeriod);
    Heal();
    world_.RunFor(3 * kLeasePeriod);
    const auto list =
        Run(Projects(second_).ListProjects(root_, volume_root, {.includes_snapshots = true}));
    std::set<uint32_t> epochs;
    for (const auto& project : std::span(list.value().projects).subspan(1)) {
      epochs.insert(project.snapshots.at(0).epoch);
    }
    EXPECT_EQ(epochs.size(), 1) << write_count;
  }
}

// Bug 2708.
TEST_P(ProjectAdministrationTest, IdOfADeletedSnapshotIsStaleAfterTheReuseOfItsIndex) {
  MakeProjects({"p"});
  WriteFile("p/file", "data");
  std::map<SnapshotIndex, InodeId> old_ids;
  // About 230 random indexes have a repetition.
  for (;;) {
    TakeSnapshot("p", "s");
    const InodeId id = GetId("p/.snapshots/s/file");
    if (const auto [old, is_new] = old_ids.emplace(GetSnapshotIndex(id), id); !is_new) {
      EXPECT_EQ(RunForErrno(first_.ReadSnapshotFile(old->second, 0, 4)), ESTALE);
      EXPECT_EQ(ReadSnapshotTree(first_, "p/.snapshots/s"), (Tree{{"file", "data"}}));
      EXPECT_EQ(RunForErrno(first_.ReadSnapshotFile(old->second, 0, 4)), ESTALE);
      break;
    }
    ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
    world_.RunFor(kLeasePeriod / 10);
  }
}

TEST_P(ProjectAdministrationTest, PeerContinuesTheScheduleOfADeadNode) {
  MakeProjects({"p"});
  const InodeId id = GetId("p");
  ASSERT_OK(Run(Projects(first_).SetSchedule(root_, id, {.keep_daily = 3})));
  for (const bool stalls_first : {true, false}) {
    world_.RunFor(kLeasePeriod);
    const size_t count = ListSnapshotNames("p").size();
    lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = (command.initiator == "first") == stalls_first;
    });
    machine_.wall_clock_offset += 24h;
    world_.RunFor(2 * kLeasePeriod);
    const auto list = Run(Projects(stalls_first ? second_ : first_).ListProjects(root_, id, {}));
    EXPECT_EQ(list.value().projects.at(0).snapshot_count, count + 1);
    Heal();
  }
  CheckVolume();
}

TEST_P(ProjectAdministrationTest, InterruptedCreationLeavesNothingBehind) {
  MakeProjects({"p"});
  const InodeId id = GetId("p");
  WaitForReclamation();
  const uint64_t block_count = CheckVolume().used_block_count;
  for (const bool is_repeated : {false, true}) {
    // The first CAW of the cut follows the commit of the incomplete entry.
    bool is_stalled = false;
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      is_stalled |=
          command.kind == Command::Kind::kCompareAndWrite && command.sector == SectorNumber(10);
      plan.is_held = is_stalled;
    });
    const auto create = [](Filesystem& node, InodeId root) -> Task<> {
      const Credentials caller;
      const project_protocol::SnapshotRequest request = {"s"};
      std::ignore = co_await Projects(node).CreateSnapshot(caller, root, request);
    };
    process_.Spawn(create(first_, id));
    world_.RunFor(1s);
    ASSERT_TRUE(is_stalled);
    EXPECT_THAT(ListSnapshotNames("p"), IsEmpty());
    if (is_repeated) {
      ASSERT_OK(Run(Projects(second_).CreateSnapshot(root_, id, {"s"})));
      ASSERT_OK(Run(Projects(second_).DeleteSnapshot(root_, id, {"s"})));
    }
    WaitForReclamation();
    EXPECT_EQ(CheckVolume().used_block_count, block_count);
    Heal();
    // The resumed node may repeat its call.
    std::ignore = DeleteSnapshot("p", "s");
    WaitForReclamation();
  }
}

}  // namespace
}  // namespace diskbound
