// The handover of write locks: its fairness, and holders that are slow or cannot commit.
#include "format/key_records.h"
#include "support/contention_fixture.h"
#include "support/run_with_waiter.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// The parameters say whether the appenders use O_SYNC, and whether they reopen the file.
class AppendFairnessTest : public ContentionFixture,
                           public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  Task<Status> AppendRecord(size_t index) {
    const auto [is_synchronous, reopens] = GetParam();
    Filesystem& filesystem = GetFilesystem(index);
    FileHandle& handle = handles[index];
    if (handle == 0) {
      CO_ASSIGN_OR_RETURN(
          handle, co_await filesystem.Open(caller, file, O_WRONLY | (is_synchronous ? O_SYNC : 0)));
    }
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, handle, std::nullopt, record));
    if (reopens) {
      CO_RETURN_IF_ERROR(co_await filesystem.Flush(handle));
      filesystem.Release(std::exchange(handle, 0));
    }
    // A buffered write takes no virtual time.
    co_await cluster->GetNode(index).process->Sleep(1ms);
    co_return Status();
  }

  Task<Status> ReadLastRecord(Filesystem& filesystem, FileHandle handle) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await filesystem.GetAttributes(file));
    Bytes buffer(std::min<size_t>(record.size(), attributes.size));
    CO_RETURN_IF_ERROR(co_await filesystem.Read(handle, attributes.size - buffer.size(), buffer));
    co_return buffer.empty() || buffer == record ? Status() : MakeError(EIO);
  }

  // The last node reads, and the others append.
  void ExpectBoundedWaits(Duration max_append_time) {
    const size_t reader_index = cluster->GetNodeCount() - 1;
    file = MakeNode(reader_index, {root, "log"})->id;
    for (size_t index = 0; index < reader_index; ++index) {
      StartLoop(index, [=, this](Filesystem&, const std::string&) { return AppendRecord(index); });
    }
    const FileHandle handle =
        RunTask(reader_index, GetFilesystem(reader_index).Open(caller, file, O_RDONLY)).value();
    const LoopResult& reader =
        StartLoop(reader_index, [=, this](Filesystem& filesystem, const std::string&) {
          return ReadLastRecord(filesystem, handle);
        });
    StopLoopsAfter(max_append_time * 2);
    size_t append_count = 0;
    Duration max_step_time{};
    for (size_t index = 0; index < reader_index; ++index) {
      EXPECT_EQ(loops[index].error_count, 0) << "node " << index;
      append_count += loops[index].success_count;
      max_step_time = std::max(max_step_time, loops[index].max_step_time);
    }
    RecordProperty("appends",
                   fmt::format("{} steps, at most {} ms", append_count, max_step_time / 1ms));
    RecordProperty("reads", fmt::format("{} steps, at most {} ms", reader.success_count,
                                        reader.max_step_time / 1ms));
    EXPECT_LT(max_step_time / 1ms, max_append_time / 1ms);
    EXPECT_EQ(reader.error_count, 0);
    EXPECT_LT(reader.max_step_time / 1ms, 2000);
    EXPECT_EQ(RunTask(0, GetFilesystem(0).GetAttributes(file))->size, append_count * record.size());
  }

  InodeId file;
  std::map<size_t, FileHandle> handles;
};

TEST_P(AppendFairnessTest, SixtyFourAppendersHaveBoundedWaits) {
  ASSERT_NO_FATAL_FAILURE(StartNodes(65));
  ExpectBoundedWaits(3s);
}

TEST_P(AppendFairnessTest, SlowAppenderHasBoundedWaits) {
  ASSERT_NO_FATAL_FAILURE(StartNodes(7));
  SlowDownFirstNode();
  ExpectBoundedWaits(6s);
}

INSTANTIATE_TEST_SUITE_P(, AppendFairnessTest, testing::Combine(testing::Bool(), testing::Bool()));

class WriteLockQueueTest : public ContentionFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(handles.size()));
    const InodeId file = MakeNode(0, {root, "file"})->id;
    for (size_t index = 0; index < handles.size(); ++index) {
      handles.at(index) = RunTask(index, GetFilesystem(index).Open(caller, file, O_WRONLY)).value();
    }
  }

  // Keeps the lock for `duration`, as a write of many parts does.
  Task<Status> WriteSlowly(size_t index, Duration duration) {
    GetFilesystem(index).SetPartialWrite(handles.at(index), true);
    CO_RETURN_IF_ERROR(co_await GetFilesystem(index).Write(caller, handles.at(index), 0, record));
    holders.push_back(index);
    co_await cluster->GetNode(index).process->Sleep(duration);
    co_return co_await GetFilesystem(index).Sync(handles.at(index));
  }
  // The last node starts first, and each other one `interval` after the previous one.
  void RunWriters(Duration write_duration, Duration interval) {
    for (size_t index = handles.size(); index-- > 0; GetWorld().RunFor(interval)) {
      StartLoop(index, [=, this](Filesystem&, const std::string&) {
        return WriteSlowly(index, write_duration);
      });
    }
    StopLoopsAfter(write_duration * 8);
    EXPECT_THAT(loops, testing::Each(testing::Field(&LoopResult::error_count, 0)));
    holders.resize(8);
    EXPECT_THAT(holders, testing::ElementsAre(3, 2, 1, 0, 3, 2, 1, 0));
  }

  std::array<FileHandle, 4> handles{};
  std::vector<size_t> holders;
};

TEST_F(WriteLockQueueTest, WaiterOutlastsALeasePeriodWhileTheQueueAdvances) { RunWriters(12s, 1s); }

TEST_F(WriteLockQueueTest, WritersAreServedInTheOrderOfTheirArrival) { RunWriters(700ms, 150ms); }

class LockHolderTest : public ContentionFixture {
 protected:
  void SetUp() override { ASSERT_NO_FATAL_FAILURE(StartNodes(2)); }

  Status RenameOnPeer(const std::string& name, CallWaiter waiter = {}) {
    return RunTask(1, RunWithWaiter(waiter, GetFilesystem(1).Rename(caller, {root, name},
                                                                    {root, name + ".new"},
                                                                    RenameMode::kNoReplace)));
  }
};

TEST_F(LockHolderTest, RenamesAreDeferredIfHolderCannotCommit) {
  constexpr int kFileCount = 8;
  for (int index = 0; index < kFileCount; ++index) {
    CreateDirtyFile(std::to_string(index));
  }
  InterceptFirstNode(0s, [](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kWrite;
  });
  const Instant start = GetWorld().Now();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(HasErrorKind(RenameOnPeer(std::to_string(index), {.may_defer = true}),
                             ErrorKind::kDeferred));
    ASSERT_LT((GetWorld().Now() - start) / 1ms, 500);
  }
  InterceptFirstNode(0s);
  cluster->GetLun().ReleaseHeldCommands();
  GetWorld().RunFor(100ms);
  ASSERT_OK(RenameOnPeer("0"));
}

TEST_F(LockHolderTest, WriteWaitsForTakeoverOfDeadHolderDespiteLookup) {
  const OpenedFile file = CreateDirtyFile("file");
  Filesystem& peer = GetFilesystem(1);
  const FileHandle handle = RunTask(1, peer.Open(caller, file.attributes.id, O_WRONLY)).value();
  ASSERT_OK(RunTask(0, GetFilesystem(0).Write(caller, file.handle, 0, record)));
  cluster->CrashNode(0);
  const auto write =
      GetWorld().Start(*cluster->GetNode(1).process, peer.Write(caller, handle, 0, record));
  GetWorld().RunFor(3s);
  ASSERT_OK(RunTask(1, peer.Lookup(caller, {root, "file"})));
  GetWorld().RunFor(3s);
  ASSERT_FALSE(write->has_value());
  ASSERT_TRUE(
      GetWorld().RunUntil([&] { return write->has_value(); }, cluster->GetLeasePeriod() - 6s));
  ASSERT_OK(**write);
}

TEST_F(LockHolderTest, RenameWaitsForSlowHolder) {
  SlowDownFirstNode();
  for (int index = 0; index < 20; ++index) {
    CreateDirtyFile(std::to_string(index));
    ASSERT_OK(RenameOnPeer(std::to_string(index)));
  }
}

TEST_F(LockHolderTest, RenameWaitsForHolderWithQueuedWrites) {
  const OpenedFile file = CreateDirtyFile("file");
  // Node 0 writes 1 MB/s.
  Instant queue_end{};
  InterceptFirstNode(0s, [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kWrite) {
      queue_end = std::max(queue_end, GetWorld().Now()) + std::ssize(command.data) * 1us;
      plan.request_delay += queue_end - GetWorld().Now();
    }
  });
  const Bytes data(512 << 10, 'x');
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(RunTask(0, GetFilesystem(0).Write(caller, file.handle, std::nullopt, data)));
  }
  const Instant start = GetWorld().Now();
  const Status status = RenameOnPeer("file");
  InterceptFirstNode(0s);
  ASSERT_OK(status);
  EXPECT_GT((GetWorld().Now() - start) / 1ms, 3000);
}

TEST_F(LockHolderTest, RenameWaitsUntilHolderRepeatsAnUnansweredWrite) {
  CreateDirtyFile("file");
  const FileHandle other_handle = CreateDirtyFile("other").handle;
  InterceptFirstNode(0s, [write_count = 0](const LunCommand& command, CommandPlan& plan) mutable {
    plan.is_held = command.kind == Command::Kind::kWrite && ++write_count == 1;
  });
  const EntryName source = {root, "file"};
  const EntryName target = {root, "file.new"};
  const auto rename =
      GetWorld().Start(*cluster->GetNode(1).process,
                       GetFilesystem(1).Rename(caller, source, target, RenameMode::kNoReplace));
  const Instant start = GetWorld().Now();
  while (!rename->has_value()) {
    ASSERT_LT(GetWorld().Now() - start, cluster->GetLeasePeriod());
    GetWorld().RunFor(100ms);
    ASSERT_OK(RunTask(0, GetFilesystem(0).Write(caller, other_handle, 0, record)));
    ASSERT_OK(RunTask(0, GetFilesystem(0).Sync(other_handle)));
  }
  EXPECT_GT(GetWorld().Now() - start, 5s);
  ASSERT_OK(**rename);
}

TEST_F(LockHolderTest, RefusedFlushRequestOnlyDelaysReader) {
  const OpenedFile file = CreateDirtyFile("file");
  cluster->GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = WritesRecord<RequestList>(command);
  };
  const Result<Attributes> attributes =
      RunTask(1, GetFilesystem(1).GetAttributes(file.attributes.id));
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->size, record.size());
}

TEST_F(LockHolderTest, BackgroundCommitSurvivesTransientMediumError) {
  const OpenedFile file = CreateDirtyFile("file");
  const RecordAddress address = file.attributes.id.GetAddress();
  int refusal_count = 0;
  InterceptFirstNode(0s, [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind != Command::Kind::kRead &&
                      GetContainingBlock(command.sector) == file.attributes.id.block &&
                      (!WritesRecord<Inode>(command) || ++refusal_count <= 3);
  });
  GetWorld().RunFor(4s);
  EXPECT_GT(refusal_count, 3);
  EXPECT_EQ(ReadRecord<Inode>(address)->size, record.size());
  ASSERT_OK(RunTask(0, GetFilesystem(0).Sync(file.handle)));
}

}  // namespace
}  // namespace diskbound
