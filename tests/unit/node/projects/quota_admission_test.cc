// The ways in which blocks enter a project without an ordinary write to one of its files.
#include "base/concurrency.h"
#include "base/coverage.h"
#include "base/peer_wait.h"
#include "support/quota_fixture.h"

namespace diskbound {
namespace {

class QuotaAdmissionTest : public QuotaFixture {
 protected:
  // `p` may have 8 blocks.
  void MakeLimitedProject() {
    MakeProjects({"p"});
    SetQuota("p", 8, 0);
    // A node applies a limit from its next commit on.
    MakeDirectories({"outside"});
  }
  int LinkPath(const std::string& source, const std::string& target) {
    return RunForErrno(first_.Link(root_, GetId(source), GetEntry(target)));
  }
  int RenamePath(const std::string& source, const std::string& target) {
    return RunForErrno(
        first_.Rename(root_, GetEntry(source), GetEntry(target), RenameMode::kReplace));
  }
  void ExpectLimit(FileHandle handle) {
    ASSERT_OK(Run(Append(first_, handle, MakeData(6))));
    ASSERT_OK(Run(first_.Sync(handle)));
    EXPECT_EQ(RunForErrno(Append(first_, handle, MakeData(3))), EDQUOT);
    first_.Release(handle);
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, QuotaAdmissionTest, testing::Values(false), GetFencingModeName);

// Bug 2432.
TEST_P(QuotaAdmissionTest, UnnamedFilesShareTheRestOfTheQuota) {
  MakeLimitedProject();
  const auto create = [&] { return Run(first_.CreateUnnamed(root_, GetId("p"), 0644, O_RDWR)); };
  const OpenedFile file = create().value();
  const FileHandle other = create().value().handle;
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(6))));
  EXPECT_EQ(RunForErrno(Append(first_, other, MakeData(3))), EDQUOT);
  ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.size = 2 * kBlockSize})));
  ASSERT_OK(Run(Append(first_, other, MakeData(3))));
  ASSERT_OK(Run(first_.Link(root_, file.attributes.id, GetEntry("p/file"))));
  ASSERT_OK(Run(Append(first_, other, MakeData(3))));
  EXPECT_EQ(RunForErrno(Append(first_, other, "x")), EDQUOT);
  first_.Release(other);
  first_.Release(file.handle);
  ExpectLimit(create().value().handle);
}

// Bug 2432.
TEST_P(QuotaAdmissionTest, UnnamedFilesOfAllNodesShareTheRestOfTheQuota) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "outside/file", ""));
  const InodeId directory = GetId("p");
  const auto create = [&](Filesystem& node) {
    return Run(node.CreateUnnamed(root_, directory, 0644, O_RDWR)).value();
  };
  const OpenedFile file = create(first_);
  const FileHandle other = create(second_).handle;
  ASSERT_OK(Run(Append(second_, other, MakeData(1))));
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(5))));
  EXPECT_EQ(RunForErrno(Append(second_, other, MakeData(3))), EDQUOT);
  // The report still has the linked file.
  ASSERT_OK(Run(first_.Link(root_, file.attributes.id, GetEntry("p/file"))));
  ASSERT_OK(Run(Append(second_, other, MakeData(2))));
  first_.Release(file.handle);
  RemoveFile("p/file");

  const OpenedFile truncated = create(first_);
  EXPECT_EQ(RunForErrno(Append(first_, truncated.handle, MakeData(6))), EDQUOT);
  ASSERT_OK(Run(Append(first_, truncated.handle, MakeData(5))));
  ASSERT_OK(Run(first_.SetAttributes(root_, truncated.attributes.id, {.size = 0})));
  ASSERT_OK(Run(first_.Sync(truncated.handle)));
  ASSERT_OK(Run(Append(second_, other, MakeData(5))));
  first_.Release(truncated.handle);
  second_.Release(other);
  ExpectExactCounters();
}

// Bug 2432.
TEST_P(QuotaAdmissionTest, UnnamedFilesOfADeadNodeTakeNoQuota) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "outside/file", ""));
  const InodeId directory = GetId("p");
  const FileHandle lost = Run(first_.CreateUnnamed(root_, directory, 0644, O_RDWR)).value().handle;
  ASSERT_OK(Run(Append(first_, lost, MakeData(8))));
  StallFirst();
  world_.RunFor(3 * kLeasePeriod);
  const FileHandle other =
      Run(second_.CreateUnnamed(root_, directory, 0644, O_RDWR)).value().handle;
  EXPECT_EQ(RunForErrno(Append(second_, other, MakeData(8))), 0);
  second_.Release(other);
  first_.Release(lost);
  Heal();
}

// Bug 3720.
TEST_P(QuotaAdmissionTest, DeletedFileWithTwoWritersCountsOnce) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "p/file", MakeData(5)));
  const FileHandle handle = Run(first_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  const FileHandle other = Run(second_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  RemoveFile("p/file");
  ASSERT_OK(Run(Append(first_, handle, MakeData(1))));
  ASSERT_OK(Run(first_.Sync(handle)));
  EXPECT_EQ(RunForErrno(Append(second_, other, MakeData(1))), 0);
  first_.Release(handle);
  second_.Release(other);
}

// Bug 3721.
TEST_P(QuotaAdmissionTest, WriteAwaitsTheTakeoverOfAPeerWithAStaleReport) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "outside/file", ""));
  const InodeId directory = GetId("p");
  const FileHandle other =
      Run(second_.CreateUnnamed(root_, directory, 0644, O_RDWR)).value().handle;
  const OpenedFile file = Run(first_.CreateUnnamed(root_, directory, 0644, O_RDWR)).value();
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(5))));
  ASSERT_OK(Run(first_.Link(root_, file.attributes.id, GetEntry("p/file"))));
  StallFirst();
  EXPECT_EQ(RunForErrno(Append(second_, other, MakeData(1))), 0);
  second_.Release(other);
  first_.Release(file.handle);
  Heal();
}

// Bug 2204.
TEST_P(QuotaAdmissionTest, FileThatAPeerDeletesKeepsItsQuota) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "p/file", ""));
  const FileHandle handle = Run(first_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  ASSERT_OK(Run(second_.Unlink(root_, GetEntry("p/file"))));
  ExpectLimit(handle);
}

// Bug 2204.
TEST_P(QuotaAdmissionTest, FileThatARenameReplacesKeepsItsQuota) {
  MakeLimitedProject();
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0644, O_WRONLY)).value();
  WriteFile("p/new", "");
  MovePath("p/new", "p/file");
  ExpectLimit(file.handle);
}

// Bug 2204.
TEST_P(QuotaAdmissionTest, HolesAreNotMappedOnceStoresHaveFilledTheQuota) {
  MakeLimitedProject();
  for (const bool is_deleted : {false, true}) {
    const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0644, O_RDWR)).value();
    ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.size = 100 * kBlockSize})));
    if (is_deleted) {
      RemoveFile("p/file");
    }
    const auto read_page = [&](uint64_t index) {
      return RunForErrno(first_.PreparePageRead(file.handle, /*is_writable=*/true,
                                                (index + 1) * kBlockSize, index * kBlockSize));
    };
    const auto write_back_page = [&](uint64_t index) {
      return RunForErrno(first_.Write(root_, file.handle, index * kBlockSize, Bytes(kBlockSize, 1),
                                      {.is_writeback = true}));
    };
    ASSERT_EQ(read_page(50), 0);
    for (uint64_t index = 0; index < 8; ++index) {
      ASSERT_EQ(read_page(index), 0);
      ASSERT_EQ(write_back_page(index), 0);
    }
    EXPECT_EQ(read_page(8), EDQUOT);
    // The kernel already has this page, so its store has been accepted.
    EXPECT_EQ(write_back_page(50), 0);
    EXPECT_EQ(read_page(50), 0);
    EXPECT_EQ(read_page(7), 0);
    EXPECT_EQ(read_page(8), EDQUOT);
    ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.size = 0})));
    ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.size = 100 * kBlockSize})));
    EXPECT_EQ(read_page(8), 0);
    first_.EndPageReads(file.attributes.id, /*releases_lock=*/true);
    first_.Release(file.handle);
    if (!is_deleted) {
      RemoveFile("p/file");
    }
  }
}

// Bug 2204.
TEST_P(QuotaAdmissionTest, FullProjectAllowsLoadsFromHoles) {
  MakeLimitedProject();
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0644, O_RDWR)).value();
  ASSERT_OK(Run(Append(first_, file.handle, MakeData(8))));
  ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.size = 100 * kBlockSize})));
  EXPECT_THAT(Run(first_.PreparePageRead(file.handle, /*is_writable=*/true, 100 * kBlockSize, 0)),
              Succeeds());
  first_.Release(file.handle);
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, DeletedFileThatIsReopenedKeepsItsQuota) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "p/file", ""));
  const InodeId id = GetId("p/file");
  const FileHandle reader = Run(first_.Open(root_, id, O_RDONLY)).value();
  ASSERT_OK(Run(second_.Unlink(root_, GetEntry("p/file"))));
  world_.RunFor(kLeasePeriod);
  ExpectLimit(Run(first_.Open(root_, id, O_WRONLY)).value());
  first_.Release(reader);
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, FileThatIsDeletedAfterItsLookupKeepsItsQuota) {
  MakeLimitedProject();
  ASSERT_OK(TryWriteFile(second_, "p/file", ""));
  const InodeId id = GetId("p/file");
  ASSERT_OK(Run(second_.Unlink(root_, GetEntry("p/file"))));
  ExpectLimit(Run(first_.Open(root_, id, O_WRONLY)).value());
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, DeletedFileOfAFreedDirectoryIsNotReopenedForWriting) {
  MakeLimitedProject();
  MakeDirectories({"p/d"});
  ASSERT_OK(TryWriteFile(second_, "p/d/file", ""));
  const InodeId id = GetId("p/d/file");
  const FileHandle reader = Run(first_.Open(root_, id, O_RDONLY)).value();
  ASSERT_OK(Run(second_.Unlink(root_, GetEntry("p/d/file"))));
  ASSERT_OK(Run(second_.RemoveDirectory(root_, GetEntry("p/d"))));
  WaitForReclamation();
  EXPECT_EQ(RunForErrno(first_.Open(root_, id, O_WRONLY)), ESTALE);
  first_.Release(reader);
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, FilesInARemovedTreeKeepItsQuota) {
  MakeLimitedProject();
  MakeDirectories({"p/d", "p/d/e"});
  WriteFile("p/d/e/old", "");
  const InodeId old_id = GetId("p/d/e/old");
  const EntryName entry = GetEntry("p/d/e/new");
  ASSERT_OK(Run(second_.RemoveTree(root_, GetEntry("p/d"))));
  const FileHandle old_handle = Run(first_.Open(root_, old_id, O_WRONLY)).value();
  const FileHandle new_handle = Run(first_.Create(root_, entry, 0644, O_WRONLY)).value().handle;
  for (const FileHandle handle : {old_handle, new_handle}) {
    EXPECT_EQ(RunForErrno(Append(first_, handle, MakeData(9))), EDQUOT);
    EXPECT_EQ(RunForErrno(Append(first_, handle, MakeData(1))), 0);
    first_.Release(handle);
  }
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, DirectoryThatIsNotCountedInTimeStaysOutside) {
  MakeLimitedProject();
  std::string path = "outside";
  std::set<SectorNumber> sectors;
  for (int depth = 0; depth < 8; ++depth) {
    path += "/d";
    MakeDirectories({path});
    sectors.insert(GetId(path).GetAddress(kRootBucketIndex).sector);
  }
  ASSERT_OK(TryWriteFile(second_, path + "/file", MakeData(9)));
  const EntryName source = GetEntry("outside");
  const EntryName target = GetEntry("p/outside");
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (sectors.contains(command.sector)) {
      plan.request_delay = kLeasePeriod / 10;
    }
  });
  EXPECT_EQ(RunForErrno(first_.Rename(root_, source, target, RenameMode::kReplace)), EXDEV);
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
}

// The expected failure of bug 3641: one read of the tree would suffice.
TEST_P(QuotaAdmissionTest, DeferredRenameCountsItsTreeAgain) {
  MakeLimitedProject();
  MakeDirectories({"outside/d"});
  const SectorNumber sector = GetId("outside/d").GetAddress(kRootBucketIndex).sector;
  const EntryName source = GetEntry("outside");
  const EntryName target = GetEntry("p/outside");
  int read_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    read_count += command.sector == sector ? 1 : 0;
    plan.request_delay = std::chrono::milliseconds(50);
  });
  int call_count = 0;
  const auto rename = [&]() -> Task<Status> {
    CallContext context;
    for (std::shared_ptr<const WaitTimer> timer;; context.request_timer = timer.get()) {
      CallWaiter waiter = {.may_defer = true};
      context.waiter = &waiter;
      ++call_count;
      const Status status =
          co_await first_.Rename(root_, source, target, RenameMode::kReplace).WithContext(context);
      if (!HasErrorKind(status, ErrorKind::kDeferred)) {
        co_return status;
      }
      CO_RETURN_IF_ERROR(co_await waiter.deferred_wait());
      timer = waiter.deferred_timer;
    }
  };
  ASSERT_OK(Run(rename()));
  EXPECT_GT(call_count, 1);
  EXPECT_GT(read_count, 1);
  Heal();
}

// Bug 3723.
TEST_P(QuotaAdmissionTest, StallDoesNotEndTheCountOfASmallDirectory) {
  MakeLimitedProject();
  MakeDirectories({"outside/d"});
  ASSERT_OK(TryWriteFile(second_, "outside/d/file", MakeData(9)));
  const SectorNumber sector = GetId("outside/d").GetAddress(kRootBucketIndex).sector;
  const EntryName source = GetEntry("outside");
  const EntryName target = GetEntry("p/outside");
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == sector;
  });
  std::optional<Status> status;
  const auto rename = [&]() -> Task<> {
    status = co_await first_.Rename(root_, source, target, RenameMode::kReplace);
  };
  process_.Spawn(rename());
  world_.RunFor(kLeasePeriod * 6 / 10);
  Heal();
  ASSERT_TRUE(world_.RunUntil([&] { return status.has_value(); }, kLeasePeriod));
  EXPECT_TRUE(HasErrorCode(*status, EDQUOT));
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
}

// Bug 3701.
TEST_P(QuotaAdmissionTest, UnnamedFileIsCreatedAfterATakeoverDuringItsAdmission) {
  MakeLimitedProject();
  const InodeId parent = Run(second_.MakeNode(root_, GetEntry("p/a"), S_IFDIR | 0755)).value().id;
  const InodeId directory = Run(second_.MakeNode(root_, {parent, "b"}, S_IFDIR | 0755)).value().id;
  bool is_stalled = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    is_stalled |= command.sector == parent.GetAddress().sector;
    plan.is_held = is_stalled;
  });
  std::optional<Result<OpenedFile>> file;
  const auto create = [&]() -> Task<> {
    file = co_await first_.CreateUnnamed(root_, directory, 0644, O_RDWR);
  };
  process_.Spawn(create());
  world_.RunFor(kLeasePeriod * 3 / 2);
  ASSERT_TRUE(is_stalled);
  // The read ends only after the node has noticed its takeover.
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == parent.GetAddress().sector;
  });
  world_.RunFor(kLeasePeriod);
  Heal();
  ASSERT_TRUE(world_.RunUntil([&] { return file.has_value(); }, 2 * kLeasePeriod));
  ASSERT_OK(*file);
  ExpectLimit((*file)->handle);
}

// Bug 3701. If each refusal leaked its block, the last ones would find no space.
TEST_P(QuotaAdmissionTest, RefusedUnnamedFileReturnsItsBlock) {
  MakeLimitedProject();
  MakeDirectories({"p/parent", "p/parent/tree", "p/parent/tree/directory"});
  const InodeId parent = GetId("p/parent");
  const InodeId tree = GetId("p/parent/tree");
  const InodeId directory = GetId("p/parent/tree/directory");
  ASSERT_OK(Run(second_.RemoveTree(root_, GetEntry("p/parent/tree"))));
  // The tree outlasts its parent, because no node can read its bucket.
  const SectorNumber bucket = tree.GetAddress(kRootBucketIndex).sector;
  lun_.SetInterceptor([bucket](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused =
        command.sector <= bucket && bucket < command.sector + command.data.size() / kSectorSize;
  });
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p/parent"))));
  WaitForReclamation();
  ASSERT_EQ(RunForErrno(first_.GetAttributes(parent)), ESTALE);
  ASSERT_EQ(Run(first_.GetAttributes(directory)).value().link_count, 1);
  const uint64_t free_count = Run(first_.GetSpaceStatistics()).value().free_block_count;
  for (uint64_t index = 0; index <= free_count; ++index) {
    ASSERT_EQ(RunForErrno(first_.CreateUnnamed(root_, directory, 0644, O_RDWR)), ENOENT) << index;
  }
}

// Bug 2506.
TEST_P(QuotaAdmissionTest, DeletedFileShowsTheQuota) {
  MakeLimitedProject();
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0644, O_WRONLY)).value();
  RemoveFile("p/file");
  EXPECT_EQ(Run(first_.GetSpaceStatistics(file.attributes.id)).value().capacity, 8);
  first_.Release(file.handle);
}

// Bug 2655.
TEST_P(QuotaAdmissionTest, EachLinkThatEntersIsAdmittedAndCharged) {
  MakeLimitedProject();
  for (const std::string name : {"a", "b", "c"}) {
    WriteFile("outside/" + name, MakeData(3));
    ASSERT_EQ(LinkPath("outside/" + name, "outside/link-" + name), 0);
  }
  EXPECT_EQ(RenamePath("outside", "p/outside"), EDQUOT);
  EXPECT_EQ(LinkPath("outside/a", "p/a"), 0);
  EXPECT_EQ(RenamePath("outside/b", "p/b"), 0);
  EXPECT_EQ(LinkPath("outside/c", "p/c"), EDQUOT);
  EXPECT_EQ(RenamePath("outside/c", "p/c"), EDQUOT);
  // These add nothing to `p`, and take nothing from it.
  EXPECT_EQ(LinkPath("p/a", "p/second"), 0);
  EXPECT_EQ(LinkPath("p/a", "outside/third"), 0);
  EXPECT_EQ(RenamePath("outside/link-b", "p/link"), 0);
  EXPECT_EQ(ReadUsage("p"), std::pair(6, 2));
  ExpectExactCounters();
}

// Bug 3120.
TEST_P(QuotaAdmissionTest, FileStaysChargedWhileItsOtherLinkIsInTheQuota) {
  MakeLimitedProject();
  MakeDirectories({"p/d"});
  WriteFile("p/d/file", MakeData(3));
  ASSERT_EQ(LinkPath("p/d/file", "p/link"), 0);
  ASSERT_EQ(RenamePath("p/link", "outside/link"), 0);
  EXPECT_EQ(ReadUsage("p"), std::pair(3, 2));
  EXPECT_TRUE(HasErrorCode(TryWriteFile(second_, "outside/link", MakeData(9)), EDQUOT));
  ASSERT_EQ(RenamePath("p/d/file", "outside/file"), 0);
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 1));
  ExpectExactCounters();
}

// Bug 3724.
TEST_P(QuotaAdmissionTest, WritesWhoseCommitFailsStillCount) {
  MakeLimitedProject();
  WriteFile("p/file", "");
  const FileHandle handle = Run(first_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  ASSERT_OK(Run(Append(first_, handle, MakeData(6))));
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kWrite;
    plan.refusal_status = IoStatus::kNoSpace;
  });
  EXPECT_EQ(RunForErrno(Append(first_, handle, MakeData(3))), EDQUOT);
  Heal();
  first_.Release(handle);
}

// Bug 3121.
TEST_P(QuotaAdmissionTest, FileReturnsToTheProjectOfItsRemainingLinks) {
  MakeProjects({"q"});
  MakeLimitedProject();
  WriteFile("q/file", MakeData(3));
  ASSERT_EQ(LinkPath("q/file", "q/link"), 0);
  ASSERT_EQ(LinkPath("q/file", "p/first"), 0);
  ASSERT_EQ(LinkPath("q/file", "p/second"), 0);
  TakeBranchCounts();
  RemoveFile("p/first");
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(GetBranchCount("quota.omitted_files_searched"), 0);
  RemoveFile("p/second");
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(ReadUsage("p"), std::pair(0, 0));
  EXPECT_EQ(ReadUsage("q"), std::pair(3, 1));
  EXPECT_EQ(GetBranchCount("quota.omitted_files_searched"), 1);
  ExpectExactCounters();
}

// Bug 2707.
TEST_P(QuotaAdmissionTest, ConcurrentWritersShareCommitsAndUsageReads) {
  constexpr size_t kWriterCount = 200;
  MakeProjects({"p"});
  SetQuota("p", 10 * kWriterCount, 0);
  std::vector<FileHandle> handles;
  for (size_t index = 0; index < kWriterCount; ++index) {
    const EntryName entry = GetEntry(fmt::format("p/{}", index));
    handles.push_back(Run(first_.Create(root_, entry, 0644, O_WRONLY)).value().handle);
  }
  const auto write_file = [&](FileHandle handle) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await Append(first_, handle, MakeData(1)));
    CO_RETURN_IF_ERROR(co_await Append(first_, handle, MakeData(1)));
    co_return co_await first_.Sync(handle);
  };
  TakeBranchCounts();
  ASSERT_OK(Run(ForEachConcurrently(handles, kWriterCount, write_file)));
  EXPECT_GT(GetBranchCount("quota.commit_shared"), kWriterCount);
  EXPECT_LT(GetBranchCount("quota.usage_read"), kWriterCount / 10);
  std::ranges::for_each(handles, std::bind_front(&Filesystem::Release, &first_));
  EXPECT_EQ(ReadUsage("p").first, 2 * kWriterCount);
}

// Bug 3164.
TEST_P(QuotaAdmissionTest, MovedDirectoryBringsTheBufferedWritesOfAPeer) {
  MakeLimitedProject();
  const OpenedFile file =
      Run(second_.Create(root_, GetEntry("outside/file"), 0644, O_WRONLY)).value();
  ASSERT_OK(Run(Append(second_, file.handle, MakeData(9))));
  EXPECT_EQ(RenamePath("outside", "p/outside"), EDQUOT);
  second_.Release(file.handle);
}

// Bug 3166.
TEST_P(QuotaAdmissionTest, ExchangeAllowsForTheLinkedFilesThatLeaveCompletely) {
  MakeLimitedProject();
  MakeDirectories({"p/current"});
  WriteFile("p/current/file", MakeData(6));
  WriteFile("outside/file", MakeData(6));
  ASSERT_EQ(LinkPath("p/current/file", "p/current/link"), 0);
  ASSERT_EQ(LinkPath("p/current/file", "p/link"), 0);
  const auto exchange_directories = [&] {
    return RunForErrno(
        first_.Rename(root_, GetEntry("outside"), GetEntry("p/current"), RenameMode::kExchange));
  };
  EXPECT_EQ(exchange_directories(), EDQUOT);
  RemoveFile("p/link");
  EXPECT_EQ(exchange_directories(), 0);
  EXPECT_EQ(ReadUsage("p"), std::pair(6, 2));
}

// Bug 2901.
TEST_P(QuotaAdmissionTest, BufferedOverwriteHidesNoHole) {
  MakeLimitedProject();
  WriteFile("p/file", MakeData(8));
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/file"), {.size = 9 * kBlockSize - 1})));
  const FileHandle handle = Run(first_.Open(root_, GetId("p/file"), O_WRONLY)).value();
  ASSERT_OK(Run(first_.Write(root_, handle, 0, Bytes(kBlockSize))));
  EXPECT_EQ(RunForErrno(first_.Write(root_, handle, 8 * kBlockSize, Bytes(1))), EDQUOT);
  EXPECT_EQ(RunForErrno(Append(first_, handle, "x")), EDQUOT);
  first_.Release(handle);
}

}  // namespace
}  // namespace diskbound
