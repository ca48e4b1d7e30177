#include "base/coverage.h"
#include "format/usage_records.h"
#include "support/quota_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class QuotaTest : public QuotaFixture {
 protected:
  // Appends to a file without a sync until a write fails.
  static Task<> AppendUntilError(Filesystem& node, EntryName entry, int& error_code) {
    const Credentials caller;
    const OpenedFile file = (co_await node.Create(caller, entry, 0644, O_WRONLY)).value();
    const Bytes data(kBlockSize);
    Status status;
    while (status) {
      status = co_await node.Write(caller, file.handle, std::nullopt, data);
    }
    CHECK(co_await node.Flush(file.handle));
    node.Release(file.handle);
    error_code = status.error().code;
  }
  static Task<> CreateUntilError(Filesystem& node, EntryName prefix, int max_count,
                                 int& error_code) {
    const Credentials caller;
    Result<Attributes> result;
    for (int index = 0; result && index < max_count; ++index) {
      const EntryName entry = {prefix.directory, prefix.name + std::to_string(index)};
      result = co_await node.MakeNode(caller, entry, S_IFREG);
    }
    error_code = result ? -1 : result.error().code;
  }
  void WaitForResults(std::span<const int> error_codes) {
    while (std::ranges::count(error_codes, 0) > 0) {
      world_.RunFor(100ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, QuotaTest, testing::Values(false), GetFencingModeName);

TEST_P(QuotaTest, UsageFollowsEveryKindOfChange) {
  MakeProjects({"p", "q"});
  MakeDirectories({"p/d", "p/d/e"});
  WriteFile("p/d/e/file", MakeData(10));
  ASSERT_OK(TryWriteFile(second_, "p/other", MakeData(5)));
  ASSERT_OK(Run(first_.MakeSymlink(root_, GetEntry("p/symlink"), "target")));
  EXPECT_EQ(ReadUsage("p"), std::pair(16, 5));
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/other"), {.size = 1})));
  MovePath("p/other", "q/other");
  ASSERT_OK(Run(first_.Link(root_, GetId("q/other"), GetEntry("p/link"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(11, 4));
  EXPECT_EQ(ReadUsage("q"), std::pair(1, 1));
  RemoveFile("q/other");
  EXPECT_EQ(ReadUsage("q"), std::pair(0, 0));
  MovePath("p/symlink", "p/link");
  EXPECT_EQ(ReadUsage("p"), std::pair(11, 4));
  ExpectExactCounters();
}

TEST_P(QuotaTest, MovedDirectoryTakesItsUsageAlong) {
  MakeProjects({"p", "q"});
  MakeDirectories({"p/d", "p/d/e"});
  ASSERT_OK(TryWriteFile(second_, "p/d/e/file", MakeData(10)));
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/e/file"), GetEntry("p/d/link"))));
  MovePath("p/d", "q/d");
  ASSERT_OK(TryWriteFile(second_, "q/d/e/later", MakeData(1)));
  EXPECT_EQ(ReadCurrentUsage("p"), std::pair(0, 0));
  EXPECT_EQ(ReadCurrentUsage("q"), std::pair(11, 4));
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
  EXPECT_EQ(ReadUsage("q"), std::pair(11, 4));
  ExpectExactCounters();
}

TEST_P(QuotaTest, NewAndDeletedProjectsChangeTheEnclosingOne) {
  MakeProjects({"p"});
  MakeDirectories({"p/d"});
  WriteFile("p/d/file", MakeData(3));
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/file"), GetEntry("p/d/link"))));
  ASSERT_OK(Run(Projects(first_).CreateProject(root_, GetId("p/d"))));
  EXPECT_EQ(ReadUsage("p/d"), std::pair(3, 1));
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("p/d"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(3, 2));
  MakeProjects({"reused"});
  WriteFile("reused/file", MakeData(1));
  EXPECT_EQ(ReadUsage("reused"), std::pair(1, 1));
  EXPECT_THAT(ListSnapshotNames("p"), testing::IsEmpty());
  ExpectExactCounters();
}

TEST_P(QuotaTest, RemovedTreeLeavesTheUsage) {
  MakeProjects({"p"});
  MakeDirectories({"p/d", "p/d/e"});
  for (const char* path : {"p/kept", "p/d/file", "p/d/e/file", "p/d/e/linked"}) {
    ASSERT_OK(TryWriteFile(second_, path, MakeData(2)));
  }
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/e/linked"), GetEntry("p/d/link"))));
  ASSERT_OK(Run(first_.Link(root_, GetId("p/kept"), GetEntry("p/d/kept"))));
  ASSERT_OK(Run(first_.RemoveTree(root_, GetEntry("p/d"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(2, 1));
  ExpectExactCounters();
  WaitForReclamation();
  EXPECT_EQ(ReadUsage("p"), std::pair(2, 1));
  ExpectExactCounters();
}

// Bug 3100.
TEST_P(QuotaTest, CounterThatRefusesWritesFailsNoChange) {
  MakeProjects({"p"});
  int refusal_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    const std::optional<RecordImage> image =
        VolumeView(lun_.GetStore(), first_.GetSuperblock()).ReadImage(command.sector);
    plan.is_refused = command.kind == Command::Kind::kCompareAndWrite && image &&
                      HasType<UsageRecord>(image->body);
    refusal_count += plan.is_refused ? 1 : 0;
  });
  for (const char* path : {"p/a", "p/b", "p/c"}) {
    ASSERT_OK(TryWriteFile(first_, path, MakeData(1)));
    world_.RunFor(kLeasePeriod);
  }
  EXPECT_GT(refusal_count, 0);
  Heal();
  WaitForReclamation();
  EXPECT_EQ(ReadUsage("p"), std::pair(3, 3));
}

TEST_P(QuotaTest, RecountIsExactBesideWriters) {
  MakeProjects({"p"});
  std::array<int, 2> codes{};
  process_.Spawn(CreateUntilError(first_, GetEntry("p/a"), 200, codes[0]));
  process_.Spawn(CreateUntilError(second_, GetEntry("p/b"), 200, codes[1]));
  while (codes[0] == 0) {
    ASSERT_OK(Run(Projects(second_).RecountProject(root_, GetId("p"))));
    world_.RunFor(20ms);
  }
  WaitForResults(codes);
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 400));
}

// Bug 2360.
TEST_P(QuotaTest, ConcurrentCreatesAfterARecountSurviveAnAbortedAttempt) {
  MakeProjects({"p"});
  WriteFile("p/a", "");
  ASSERT_OK(TryWriteFile(second_, "p/b", ""));
  TakeSnapshot("p", "s");
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  const InodeId directory = GetId("p");
  // The first write aborts its attempt, and the delays reorder the commands of each round trip.
  int command_count = 0;
  bool has_refused = false;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.request_delay = ++command_count * 7 % 11 * 100us;
    plan.is_refused = command.kind == Command::Kind::kWrite && !std::exchange(has_refused, true);
  });
  std::array<int, 160> codes{};
  for (size_t index = 0; index < codes.size(); ++index) {
    world_.RunFor(100us);
    process_.Spawn(
        CreateUntilError(first_, {directory, fmt::format("{}-", index)}, 1, codes.at(index)));
  }
  WaitForResults(codes);
  Heal();
  EXPECT_THAT(codes, testing::Each(-1));
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 162));
  ExpectExactCounters();
}

TEST_P(QuotaTest, RecountOutlastsATransientMediumError) {
  MakeProjects({"p"});
  WriteFile("p/file", MakeData(2));
  const SectorNumber sector = GetId("p/file").GetAddress().sector;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  Heal();
  EXPECT_EQ(ReadUsage("p"), std::pair(2, 1));
}

TEST_P(QuotaTest, DirectoryThatIsEmptiedAsItBecomesAProject) {
  MakeProjects({"p"});
  MakeDirectories({"p/d"});
  WriteFile("p/d/file", MakeData(2));
  const EntryName entry = GetEntry("p/d/file");
  const SectorNumber file_sector = GetId("p/d/file").GetAddress().sector;
  // The creation waits for its first count, which reads the file.
  bool is_counting = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == file_sector && !std::exchange(is_counting, true);
  });
  const auto create = [&]() -> Task<> {
    CHECK(co_await Projects(first_).CreateProject(root_, entry.directory));
  };
  process_.Spawn(create());
  ASSERT_TRUE(world_.RunUntil([&] { return is_counting; }, kLeasePeriod));
  ASSERT_OK(Run(second_.Unlink(root_, entry)));
  Heal();
  EXPECT_EQ(ReadUsage("p/d"), std::pair(0, 0));
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
}

TEST_P(QuotaTest, TakeoverAndRejoinLoseNoChange) {
  MakeProjects({"p"});
  for (int round = 1; round <= 2; ++round) {
    for (int index = 0; index < 5; ++index) {
      WriteFile(fmt::format("p/{}-{}", round, index), MakeData(2));
    }
    StallFirst();
    world_.RunFor(2 * kLeasePeriod);
    EXPECT_EQ(ReadUsage("p"), std::pair(round * 10, round * 5));
    Heal();
  }
  ExpectExactCounters();
}

TEST_P(QuotaTest, CallOfARevokedSessionKeepsTheStateOfItsSuccessor) {
  MakeProjects({"p"});
  SetQuota("p", 100'000, 0);
  WriteFile("p/old", "");
  const InodeId id = GetId("p/old");
  const FileHandle handle = Run(first_.Open(root_, id, O_WRONLY)).value();
  // The write waits in its admission, while the node loses its incarnation and rejoins.
  bool revokes = true;
  TakeBranchCounts();
  bool is_read_stalled = true;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = is_read_stalled && command.sector == id.GetAddress().sector;
    plan.is_refused = command.kind != Command::Kind::kRead && std::exchange(revokes, false);
    plan.refusal_status = IoStatus::kReservationConflict;
  });
  std::optional<Status> write_status;
  const auto append = [&]() -> Task<> { write_status = co_await Append(first_, handle, "x"); };
  process_.Spawn(append());
  world_.RunFor(3s);
  WriteFile("p/new", "x");
  EXPECT_EQ(TakeBranchCounts()["session.rejoin"], 1);
  EXPECT_FALSE(write_status);
  is_read_stalled = false;
  lun_.ReleaseHeldCommands();
  world_.RunFor(1s);
  EXPECT_TRUE(write_status);
  // A state that had been replaced would have to read the usage again.
  EXPECT_EQ(TakeBranchCounts()["quota.usage_read"], 0);
  Heal();
  first_.Release(handle);
}

TEST_P(QuotaTest, NodeServesMoreProjectsThanItsJournalLists) {
  std::vector<std::string> projects;
  for (int index = 0; index < 9; ++index) {
    MakeProjects({projects.emplace_back(fmt::format("p{}", index))});
  }
  for (int round = 0; round < 8; ++round) {
    for (const std::string& project : projects) {
      WriteFile(fmt::format("{}/{}", project, round), MakeData(1));
    }
    world_.RunFor(2s);
    std::ranges::reverse(projects);
  }
  EXPECT_GT(TakeBranchCounts()["quota.delta_evicted"], 0);
  for (const std::string& project : projects) {
    EXPECT_EQ(ReadUsage(project), std::pair(8, 8));
  }
}

TEST_P(QuotaTest, ConcurrentWritersOvershootByAtMostOnePercent) {
  constexpr int kLimit = 1000;
  MakeProjects({"p"});
  SetQuota("p", kLimit, 0);
  std::array<int, 4> codes{};
  for (size_t index = 0; index < codes.size(); ++index) {
    process_.Spawn(AppendUntilError(index % 2 == 0 ? first_ : second_,
                                    GetEntry(fmt::format("p/{}", index)), codes.at(index)));
  }
  WaitForResults(codes);
  EXPECT_THAT(codes, testing::Each(EDQUOT));
  EXPECT_NEAR(ReadUsage("p").first, kLimit, kLimit / 100.0);
}

TEST_P(QuotaTest, ConcurrentCreatorsOvershootByAtMostOnePercent) {
  constexpr int kLimit = 400;
  MakeProjects({"p"});
  SetQuota("p", 0, kLimit);
  std::array<int, 2> codes{};
  process_.Spawn(CreateUntilError(first_, GetEntry("p/a"), 2 * kLimit, codes[0]));
  process_.Spawn(CreateUntilError(second_, GetEntry("p/b"), 2 * kLimit, codes[1]));
  WaitForResults(codes);
  EXPECT_THAT(codes, testing::Each(EDQUOT));
  EXPECT_NEAR(ReadUsage("p").second, kLimit, kLimit / 100.0);
}

TEST_P(QuotaTest, FullProjectAllowsWhatAddsNothing) {
  MakeProjects({"p"});
  MakeDirectories({"outside", "outside/d"});
  WriteFile("p/a", MakeData(4));
  WriteFile("p/b", MakeData(4));
  WriteFile("outside/file", MakeData(4));
  SetQuota("p", 8, 2);
  EXPECT_TRUE(HasErrorCode(TryWriteFile(first_, "p/new", ""), EDQUOT));
  for (const char* source : {"outside/file", "outside/d"}) {
    EXPECT_EQ(RunForErrno(
                  first_.Rename(root_, GetEntry(source), GetEntry("p/new"), RenameMode::kReplace)),
              EDQUOT);
  }
  const FileHandle handle = Run(first_.Open(root_, GetId("p/a"), O_WRONLY)).value();
  EXPECT_EQ(RunForErrno(Append(first_, handle, "x")), EDQUOT);
  ASSERT_OK(Run(first_.Write(root_, handle, 0, Bytes(kBlockSize))));
  ASSERT_OK(Run(first_.Sync(handle)));
  MovePath("outside/file", "p/b");

  ASSERT_OK(Run(second_.Unlink(root_, GetEntry("p/b"))));
  ASSERT_OK(Run(Append(first_, handle, "x")));
  ASSERT_OK(Run(first_.Sync(handle)));
  first_.Release(handle);
  const SpaceStatistics space = Run(second_.GetSpaceStatistics(GetId("p/a"))).value();
  EXPECT_EQ(std::tuple(space.capacity, space.available_block_count, space.available_inode_count),
            std::tuple(8, 3, 1));
  SetQuota("p", 0, 0);
  WriteFile("p/large", MakeData(100));
}

TEST_P(QuotaTest, UnnamedFileMustFitAndKeepsItsDataAfterARefusedLink) {
  MakeProjects({"p"});
  SetQuota("p", 8, 0);
  // A node applies a limit from its next commit on.
  MakeDirectories({"outside"});
  const OpenedFile file = Run(first_.CreateUnnamed(root_, GetId("p"), 0644, O_RDWR)).value();
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(6))));
  EXPECT_EQ(RunForErrno(Append(first_, file.handle, MakeData(6))), EDQUOT);
  WriteFile("p/other", MakeData(6));
  EXPECT_EQ(RunForErrno(first_.Link(root_, file.attributes.id, GetEntry("p/file"))), EDQUOT);
  RemoveFile("p/other");
  ASSERT_OK(Run(first_.Link(root_, file.attributes.id, GetEntry("p/file"))));
  first_.Release(file.handle);
  EXPECT_EQ(ReadUsage("p"), std::pair(6, 1));
}

TEST_P(QuotaTest, FullProjectAllowsOverwritesOfASparseFile) {
  MakeProjects({"p"});
  WriteFile("p/image", MakeData(4));
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/image"), {.size = 100 * kBlockSize})));
  SetQuota("p", 4, 0);
  MakeDirectories({"outside"});
  const FileHandle handle = Run(first_.Open(root_, GetId("p/image"), O_WRONLY)).value();
  const Bytes data(2 * kBlockSize);
  ASSERT_OK(Run(first_.Write(root_, handle, 0, data)));
  ASSERT_OK(Run(first_.Write(root_, handle, 2 * kBlockSize, data)));
  EXPECT_EQ(RunForErrno(first_.Write(root_, handle, 3 * kBlockSize, data)), EDQUOT);
  ASSERT_OK(Run(first_.Sync(handle)));
  first_.Release(handle);
  EXPECT_EQ(ReadUsage("p"), std::pair(4, 1));
}

TEST_P(QuotaTest, FileThatIsDeletedBeforeItsFirstWriteMustFit) {
  MakeProjects({"p"});
  SetQuota("p", 8, 0);
  WriteFile("p/file", "");
  world_.RunFor(kLeasePeriod);
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0600, O_RDWR)).value();
  RemoveFile("p/file");
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(6))));
  EXPECT_EQ(RunForErrno(Append(first_, file.handle, MakeData(6))), EDQUOT);
  first_.Release(file.handle);
}

TEST_P(QuotaTest, AllocationMustFit) {
  MakeProjects({"p"});
  SetQuota("p", 8, 0);
  WriteFile("p/file", MakeData(4));
  const FileHandle handle = Run(first_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  EXPECT_EQ(RunForErrno(first_.Allocate(root_, handle, {.size = 9 * kBlockSize})), EDQUOT);
  ASSERT_OK(Run(first_.Allocate(root_, handle, {.size = 8 * kBlockSize})));
  first_.Release(handle);
}

TEST_P(QuotaTest, NewProjectInheritsNoLinkedFileOfADeletedOne) {
  MakeProjects({"old"});
  WriteFile("old/file", MakeData(3));
  ASSERT_OK(Run(first_.Link(root_, GetId("old/file"), GetEntry("old/link"))));
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("old"))));
  WaitForReclamation();
  MakeProjects({"new"});
  SetQuota("new", 4, 0);
  WriteFile("new/file", MakeData(4));
  ASSERT_OK(TryWriteFile(first_, "old/file", MakeData(10)));
  EXPECT_EQ(ReadUsage("new"), std::pair(4, 1));
}

TEST_P(QuotaTest, DamagedCounterFailsNoCallAndShowsInTheCheck) {
  MakeProjects({"p"});
  WriteFile("p/a", MakeData(1));
  const uint64_t key = first_.GetSuperblock().volume_key;
  for (SectorNumber sector(0); sector < SectorNumber(1 << 18); ++sector) {
    const Sector image = lun_.GetStore().ReadSector(sector);
    if (PeekRecordType(image) == RecordType::kUsage && DecodeRecord(image, key, sector)) {
      lun_.GetStore().Write(sector, Sector{1});
    }
  }
  const CheckReport report = CheckStore(lun_.GetStore(), /*verify_data=*/false).value();
  EXPECT_THAT(report.problems,
              testing::Each(testing::Field(&Problem::type, ProblemType::kBadRecord)));
  ASSERT_THAT(report.usage_differences, testing::SizeIs(1));
  EXPECT_EQ(report.usage_differences[0].path, "/p");
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(1, 1));
  RemoveFile("p/a");
}

TEST_P(QuotaTest, OnlyRootSetsAQuota) {
  const Credentials owner = {.uid = 7, .gid = 7};
  MakeProjects({"p"});
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p"), {.uid = owner.uid})));
  EXPECT_EQ(RunForErrno(Projects(first_).SetQuota(owner, GetId("p"), {true, true})), EPERM);
  EXPECT_EQ(RunForErrno(Projects(first_).RecountProject(owner, GetId("p"))), EPERM);
}

}  // namespace
}  // namespace diskbound
