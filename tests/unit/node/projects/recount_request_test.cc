// Whatever leaves a usage inexact is followed by a recount, without an operator.
#include "base/coverage.h"
#include "format/reserved_records.h"
#include "support/quota_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class RecountRequestTest : public QuotaFixture {
 protected:
  void MakeTree() {
    MakeProjects({"p", "q"});
    MakeDirectories({"p/d"});
    WriteFile("p/kept", MakeData(1));
    WriteFile("p/d/file", MakeData(2));
    world_.RunFor(kLeasePeriod);
  }
  // Runs `call` on `first_`, which loses its incarnation once `p` no longer has the entry `d`.
  void InterruptAfterCommit(Task<Status> call) {
    const auto run = [](Task<Status> task) -> Task<> { std::ignore = co_await std::move(task); };
    const SectorNumber sector = GetId("p/d").GetAddress().sector;
    bool has_intent = false;
    bool has_committed = false;
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = has_committed;
      const bool is_swap = command.kind == Command::Kind::kCompareAndWrite;
      has_intent = has_intent || (is_swap && command.sector == sector);
      has_committed =
          has_committed ||
          (has_intent && is_swap &&
           PeekRecordType(lun_.GetStore().ReadSector(command.sector)) == RecordType::kJournal);
    });
    process_.Spawn(run(std::move(call)));
    world_.RunFor(3 * kLeasePeriod);
    // Replaces the interceptor, which refers to local variables.
    StallFirst();
    ASSERT_TRUE(has_committed);
  }
  void ExpectUsageAfterRecounts(const std::string& path, int block_count, int file_count) {
    world_.RunFor(20 * kLeasePeriod);
    EXPECT_EQ(ReadUsage(path), std::pair(block_count, file_count));
    ExpectExactCounters();
  }
  // Appends 3 blocks to `p/d/file` while `first_` cannot access `sectors`, and then stalls that
  // node.
  void AppendBesideDamageAndStall(const std::set<SectorNumber>& sectors) {
    const FileHandle handle = Run(first_.Open(root_, GetId("p/d/file"), O_WRONLY)).value();
    // The cut makes the node read the catalog and the file's ancestors again.
    TakeSnapshot("q", "s");
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = sectors.contains(command.sector);
    });
    ASSERT_OK(Run(Append(first_, handle, MakeData(3))));
    ASSERT_OK(Run(first_.Sync(handle)));
    first_.Release(handle);
    StallFirst();
  }
  EpochRecord ReadEpochRecord() {
    const Superblock& superblock = first_.GetSuperblock();
    return VolumeView(lun_.GetStore(), superblock)
        .ReadRecord<EpochRecord>(GetEpochAddresses(superblock).front())
        .value();
  }
  int SetSchedule(const std::string& project, uint16_t keep_hourly) {
    return RunForErrno(Projects(first_).SetSchedule(root_, GetId(project), {keep_hourly, 0}));
  }
  int CreateSnapshot(const std::string& project, const std::string& name) {
    return RunForErrno(Projects(first_).CreateSnapshot(root_, GetId(project), {name}));
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, RecountRequestTest, testing::Values(false), GetFencingModeName);

// Bug 2408.
TEST_P(RecountRequestTest, NodeFailsAfterItHasRemovedATree) {
  MakeTree();
  const EntryName entry = GetEntry("p/d");
  TakeBranchCounts();
  InterruptAfterCommit(first_.RemoveTree(root_, entry));
  ExpectUsageAfterRecounts("p", 1, 1);
  // The usage must come from a recount, for the request that preceded the commit.
  auto counts = TakeBranchCounts();
  EXPECT_EQ(counts["quota.recount_requested"], 1);
  EXPECT_EQ(counts["quota.project_counted"], 1);
  Heal();
}

// Bug 2408.
TEST_P(RecountRequestTest, NodeFailsAfterItHasCreatedAProject) {
  MakeTree();
  InterruptAfterCommit(Projects(first_).CreateProject(root_, GetId("p/d")));
  ExpectUsageAfterRecounts("p", 1, 1);
  Heal();
}

// Bug 2408.
TEST_P(RecountRequestTest, FileGrowsWhileItsDirectoryMoves) {
  MakeTree();
  const EntryName source = GetEntry("p/d");
  const EntryName target = GetEntry("q/d");
  const SectorNumber sector = GetId("p/d").GetAddress().sector;
  const FileHandle handle = Run(second_.Open(root_, GetId("p/d/file"), O_WRONLY)).value();
  // The rename has counted the directory before its first intent.
  bool is_held = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kCompareAndWrite && command.sector == sector &&
                   !std::exchange(is_held, true);
  });
  const auto rename = [&]() -> Task<> {
    CHECK(co_await first_.Rename(root_, source, target, RenameMode::kReplace));
  };
  process_.Spawn(rename());
  ASSERT_TRUE(world_.RunUntil([&] { return is_held; }, kLeasePeriod));
  ASSERT_OK(Run(Append(second_, handle, MakeData(3))));
  ASSERT_OK(Run(second_.Sync(handle)));
  second_.Release(handle);
  Heal();
  ExpectUsageAfterRecounts("q", 5, 2);
  EXPECT_EQ(ReadUsage("p"), std::pair(1, 1));
}

TEST_P(RecountRequestTest, MovesShareTheirRequestsAndRecounts) {
  MakeTree();
  TakeBranchCounts();
  for (int round = 0; round < 10; ++round) {
    MovePath("p/d", "q/d");
    MovePath("q/d", "p/d");
  }
  ExpectUsageAfterRecounts("p", 3, 3);
  auto counts = TakeBranchCounts();
  EXPECT_EQ(counts["quota.recount_requested"], 2);
  EXPECT_EQ(counts["quota.project_counted"], 2);
}

TEST_P(RecountRequestTest, NodeLeavesARunningWalkToItsPeer) {
  MakeTree();
  const SectorNumber sector = GetId("p/kept").GetAddress().sector;
  std::set<std::string> readers;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == sector;
    if (plan.is_held) {
      readers.insert(command.initiator);
    }
  });
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  ASSERT_OK(Run(second_.RemoveTree(root_, GetEntry("p/d"))));
  world_.RunFor(kLeasePeriod / 4);
  EXPECT_THAT(readers, testing::ElementsAre("first"));
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.ReleaseHeldCommands();
  world_.RunFor(kLeasePeriod / 4);
  EXPECT_EQ(ReadCurrentUsage("p"), std::pair(1, 1));
  Heal();
}

// Bug 3923.
TEST_P(RecountRequestTest, CommandReplacesTheCountOfAPeer) {
  MakeTree();
  WriteFile("q/shared", MakeData(4));
  ASSERT_OK(Run(first_.Link(root_, GetId("q/shared"), GetEntry("p/link"))));
  const SectorNumber sector = GetId("p/kept").GetAddress().sector;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == sector;
  });
  ASSERT_OK(Run(second_.RemoveTree(root_, GetEntry("p/d"))));
  world_.RunFor(kLeasePeriod / 4);
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  lun_.ReleaseHeldCommands();
  ExpectUsageAfterRecounts("p", 5, 2);
  EXPECT_EQ(ReadUsage("q"), std::pair(0, 0));
}

TEST_P(RecountRequestTest, LoweredRequestIsPendingUntilItsCountIsStored) {
  MakeTree();
  const SectorNumber sector = GetId("p/kept").GetAddress().sector;
  MovePath("p/d", "q/d");
  // The count of `p` is postponed after the node has lowered the request.
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  TakeBranchCounts();
  world_.RunFor(kLeasePeriod);
  ASSERT_GT(TakeBranchCounts()["quota.recount_postponed"], 0);
  EXPECT_EQ(ReadProject("p").usage_state, project_protocol::UsageState::kCounting);
  Heal();
  ExpectUsageAfterRecounts("p", 1, 1);
}

// Bug 2206.
TEST_P(RecountRequestTest, AncestorIsUnreadableDuringAWrite) {
  MakeTree();
  const SectorNumber sector = GetId("p/d").GetAddress().sector;
  const FileHandle handle = Run(first_.Open(root_, GetId("p/d/file"), O_WRONLY)).value();
  // The cut makes the node forget the file's ancestors.
  TakeSnapshot("q", "s");
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  ASSERT_OK(Run(Append(first_, handle, MakeData(3))));
  ASSERT_OK(Run(first_.Sync(handle)));
  first_.Release(handle);
  Heal();
  ExpectUsageAfterRecounts("p", 6, 3);
}

// Bug 2206.
TEST_P(RecountRequestTest, IncompleteCountIsRepeated) {
  MakeTree();
  const SectorNumber sector = GetId("p/d/file").GetAddress().sector;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(1, 2));
  Heal();
  ExpectUsageAfterRecounts("p", 3, 3);
}

// Bug 2206.
TEST_P(RecountRequestTest, NodeFailsAfterAWriteBelowAnUnreadableAncestor) {
  MakeTree();
  AppendBesideDamageAndStall({GetId("p/d").GetAddress().sector});
  ExpectUsageAfterRecounts("p", 6, 3);
  EXPECT_EQ(ReadEpochRecord().pending_recounts, PendingRecounts());
  Heal();
}

// Bug 2206.
TEST_P(RecountRequestTest, NodeFailsAfterAWriteBesideAnUnreadableCatalog) {
  MakeTree();
  TakeBranchCounts();
  const Superblock& superblock = first_.GetSuperblock();
  AppendBesideDamageAndStall(
      {GetCatalogAddress(superblock).sector, superblock.GetBackupSector(BackupIndex::kCatalog)});
  ASSERT_GT(TakeBranchCounts()["snapshot.catalog_damaged"], 0);
  ExpectUsageAfterRecounts("p", 6, 3);
  Heal();
}

// Bug 2206.
TEST_P(RecountRequestTest, NodeFailsAfterItHasRemovedATreeOnAFullVolume) {
  MakeTree();
  const EntryName entry = GetEntry("p/d");
  ASSERT_OK(Run(second_.Unmount()));
  const OpenedFile filler = OpenAndAppend(first_, "filler", "x");
  for (size_t block_count = 256; block_count > 0; block_count /= 2) {
    while (Run(Append(first_, filler.handle, MakeData(block_count))) &&
           Run(first_.Sync(filler.handle))) {
    }
  }
  first_.Release(filler.handle);
  ASSERT_OK(Run(second_.Mount()));
  world_.RunFor(kLeasePeriod);
  TakeBranchCounts();
  const RecordAddress address = GetId("p/d").GetAddress();
  const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
  bool is_removed = false;
  InterceptFirst([&](const LunCommand& /*command*/, CommandPlan& plan) {
    is_removed = is_removed || view.ReadRecord<Inode>(address).value().is_removed_tree;
    plan.is_held = is_removed;
  });
  const auto remove_tree = [](Task<Status> task) -> Task<> {
    std::ignore = co_await std::move(task);
  };
  process_.Spawn(remove_tree(first_.RemoveTree(root_, entry)));
  world_.RunFor(3 * kLeasePeriod);
  ASSERT_TRUE(is_removed);
  ASSERT_OK(Run(second_.Unlink(root_, MakeName("filler"))));
  ExpectUsageAfterRecounts("p", 1, 1);
  auto counts = TakeBranchCounts();
  EXPECT_EQ(counts["quota.pending_request_stored"], 1);
  // `q` is not recounted.
  EXPECT_EQ(counts["quota.project_counted"], 1);
  Heal();
}

// Bug 2206.
TEST_P(RecountRequestTest, NodeFailsAfterAnIncompleteCount) {
  MakeTree();
  const SectorNumber sector = GetId("p/d/file").GetAddress().sector;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  ASSERT_EQ(ReadUsage("p"), std::pair(1, 2));
  StallFirst();
  ExpectUsageAfterRecounts("p", 3, 3);
  Heal();
}

TEST_P(RecountRequestTest, PendingRequestOutlastsANodeThatAdoptsIt) {
  MakeTree();
  AppendBesideDamageAndStall({GetId("p/d").GetAddress().sector});
  TakeBranchCounts();
  ASSERT_TRUE(world_.RunUntil(
      [] { return TakeBranchCounts()["quota.pending_request_adopted"] > 0; }, 10 * kLeasePeriod));
  // The node stores the request only after its next heartbeat.
  world_.RunFor(100ms);
  ASSERT_EQ(TakeBranchCounts()["quota.recount_requested"], 0);
  EXPECT_NE(ReadEpochRecord().pending_recounts, PendingRecounts());
  Heal();
}

TEST_P(RecountRequestTest, IncompleteCountsAreRepeatedAfterDoublingDelays) {
  MakeTree();
  const SectorNumber sector = GetId("p/d/file").GetAddress().sector;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  TakeBranchCounts();
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("p"))));
  // The delays are 6, 12, 24 and 48 lease periods, and each count takes about 4.
  world_.RunFor(90 * kLeasePeriod);
  EXPECT_EQ(TakeBranchCounts()["quota.project_counted"], 4);
  Heal();
}

TEST_P(RecountRequestTest, StaleParentOfAFileCausesNoRecount) {
  MakeTree();
  TakeSnapshot("q", "s");
  WriteFile("q/enters_epoch", "");
  const EntryName source = GetEntry("p/d/file");
  const EntryName target = GetEntry("p/file");
  const EntryName directory = GetEntry("p/d");
  const InodeId id = GetId("p/d/file");
  ASSERT_OK(Run(second_.Rename(root_, source, target, RenameMode::kReplace)));
  ASSERT_OK(Run(second_.RemoveDirectory(root_, directory)));
  TakeBranchCounts();
  ASSERT_OK(Run(first_.Link(root_, id, {target.directory, "link"})));
  ExpectUsageAfterRecounts("p", 3, 2);
  EXPECT_EQ(TakeBranchCounts()["quota.project_counted"], 0);
}

// Bug 2205.
TEST_P(RecountRequestTest, NewProjectInheritsNoLinkedFileAfterAnInterruptedDeletion) {
  MakeTree();
  MakeDirectories({"new"});
  ASSERT_OK(Run(first_.Link(root_, GetId("p/kept"), GetEntry("p/link"))));
  const InodeId file = GetId("p/kept");
  const InodeId new_root = GetId("new");
  bool is_walking = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    is_walking = is_walking || command.sector == file.GetAddress().sector;
    plan.is_held = is_walking;
  });
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("p"))));
  ASSERT_TRUE(is_walking);
  world_.RunFor(6 * kLeasePeriod);
  ASSERT_OK(Run(Projects(second_).CreateProject(root_, new_root)));
  ASSERT_OK(Run(Projects(second_).SetQuota(root_, new_root, {true, true, kBlockSize, 0})));
  const FileHandle handle = Run(second_.Open(root_, file, O_WRONLY)).value();
  EXPECT_TRUE(Run(Append(second_, handle, MakeData(10))));
  EXPECT_TRUE(Run(second_.Sync(handle)));
  second_.Release(handle);
  EXPECT_EQ(ReadUsage("new"), std::pair(0, 0));
  Heal();
}

TEST_P(RecountRequestTest, DeletedProjectReleasesItsId) {
  MakeTree();
  MakeProjects({"q/inner"});
  for (const std::string path : {"p", "q/inner"}) {
    ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId(path))));
    EXPECT_THAT(ReadEpochRecord().reserved_project_bits, testing::Each(0)) << path;
  }
}

TEST_P(RecountRequestTest, ProjectsThatShareAFileStopRecounting) {
  MakeTree();
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/file"), GetEntry("q/link"))));
  ASSERT_OK(Run(Projects(first_).CreateProject(root_, GetId("p/d"))));
  world_.RunFor(20 * kLeasePeriod);
  TakeBranchCounts();
  ExpectUsageAfterRecounts("p", 1, 1);
  EXPECT_EQ(TakeBranchCounts()["quota.project_counted"], 0);
  EXPECT_EQ(ReadUsage("p/d").first + ReadUsage("q").first, 2);
}

// Bug 3843.
TEST_P(RecountRequestTest, OverlappingRecountsOfProjectsThatShareFilesEnd) {
  constexpr int kFileCount = 30;
  const std::vector<std::string> projects = {"p", "q", "r", "s"};
  MakeProjects(projects);
  SetQuota("r", 1000, 0);
  SetQuota("s", 1000, 0);
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("{}/file{}", projects[index % 4], index);
    WriteFile(path, MakeData(1));
    for (const std::string& project : std::span(projects).first(2 + index % 3)) {
      ASSERT_OK(
          Run(first_.Link(root_, GetId(path), GetEntry(fmt::format("{}/link{}", project, index)))));
    }
  }
  lun_.SetInterceptor(
      [](const LunCommand& /*command*/, CommandPlan& plan) { plan.request_delay = 3ms; });
  const auto recount = [&](Filesystem& node, InodeId id) -> Task<> {
    CHECK(co_await Projects(node).RecountProject(root_, id));
  };
  for (size_t index = 0; index < projects.size(); ++index) {
    process_.Spawn(recount(index % 2 == 0 ? first_ : second_, GetId(projects[index])));
  }
  world_.RunFor(5 * kLeasePeriod);
  TakeBranchCounts();
  world_.RunFor(2 * kLeasePeriod);
  ASSERT_EQ(TakeBranchCounts()["quota.project_counted"], 0);
  int file_count = 0;
  for (const std::string& project : projects) {
    file_count += ReadUsage(project).second;
  }
  EXPECT_EQ(file_count, kFileCount);
  ExpectExactCounters();
}

TEST_P(RecountRequestTest, QuotaTakesBackAFileThatKeepsALinkInIt) {
  MakeTree();
  SetQuota("p", 1000, 0);
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/file"), GetEntry("p/link"))));
  MovePath("p/d", "q/d");
  ExpectUsageAfterRecounts("p", 3, 2);
  EXPECT_EQ(ReadUsage("q"), std::pair(0, 1));
}

// Bug 2144.
TEST_P(RecountRequestTest, ManualSnapshotsLeaveTheShareOfSchedulesAndRecounts) {
  MakeTree();
  ASSERT_EQ(SetSchedule("p", 250), 0);
  for (int index = 0; index < 5; ++index) {
    ASSERT_EQ(CreateSnapshot("q", std::to_string(index)), 0);
  }
  EXPECT_EQ(CreateSnapshot("q", "refused"), ENOSPC);
  EXPECT_EQ(SetSchedule("p", 251), ENOSPC);
  world_.RunFor(2 * kLeasePeriod);
  const std::vector<std::string> names = ListSnapshotNames("p");
  ASSERT_THAT(names, testing::SizeIs(1));
  EXPECT_EQ(RunForErrno(Projects(first_).SetHold(
                root_, GetId("p"),
                {.name = names[0], .kind = project_protocol::HoldKind::kUser, .is_held = true})),
            ENOSPC);
  ASSERT_OK(Run(first_.RemoveTree(root_, GetEntry("p/d"))));
  EXPECT_EQ(ReadUsage("p"), std::pair(1, 1));
  EXPECT_EQ(SetSchedule("p", 0), 0);
  EXPECT_EQ(CreateSnapshot("q", "accepted"), 0);
}

}  // namespace
}  // namespace diskbound
