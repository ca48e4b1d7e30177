// Hundreds of one node's transactions that change the same records.
#include "support/burst_fixture.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class RecordQueuesTest : public BurstFixture {
 protected:
  void SetUp() override { ASSERT_NO_FATAL_FAILURE(StartNodes(2)); }

  // Returns files whose next commit frees a block. Consecutive files have it in the same group.
  std::vector<FileHandle> CreateSyncedFiles(size_t count) {
    std::vector<FileHandle> handles;
    for (size_t index = 0; index < count; ++index) {
      handles.push_back(CreateDirtyFile(std::to_string(index)).handle);
      CHECK(RunTask(0, GetFilesystem(0).Sync(handles.back())));
    }
    return handles;
  }

  Task<Status> AppendAndSync(Filesystem& filesystem, FileHandle handle) {
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, handle, std::nullopt, record));
    co_return co_await filesystem.Sync(handle);
  }

  // The cost must be proportional to the number of calls.
  static void ExpectLinearCost(const BurstResult& result, size_t count, int round_trip_count,
                               size_t compare_and_write_count) {
    EXPECT_EQ(result.error_count, 0);
    EXPECT_LE(result.duration / 1ms, count * round_trip_count);
    EXPECT_LE(result.compare_and_write_count, count * compare_and_write_count);
  }
};

// Bug 1905.
TEST_F(RecordQueuesTest, AppendersFreeBlocksOfOneGroupInTurn) {
  const std::vector<FileHandle> handles = CreateSyncedFiles(ScaleLoad(400));
  const BurstResult result = RunBurst(handles.size(), 1, [&](Filesystem& filesystem, size_t index) {
    return AppendAndSync(filesystem, handles[index]);
  });
  ExpectLinearCost(result, handles.size(), 3, 6);
}

// Bug 2416.
TEST_F(RecordQueuesTest, CallsThatAnOutageHasDelayedCommitInTurn) {
  const std::vector<FileHandle> handles = CreateSyncedFiles(ScaleLoad(200));
  static constexpr Duration kOutageDuration = 5s;
  const Instant end_time = GetWorld().Now() + kOutageDuration;
  cluster->RecordFault(kOutageDuration);
  cluster->GetHooks().intercept_command = [=, this](const LunCommand&, CommandPlan& plan) {
    plan.request_delay += std::max(end_time - GetWorld().Now(), Duration::zero());
  };
  BurstResult result = RunBurst(handles.size(), 1, [&](Filesystem& filesystem, size_t index) {
    return AppendAndSync(filesystem, handles[index]);
  });
  result.duration -= kOutageDuration;
  ExpectLinearCost(result, handles.size(), 3, 6);
}

// Bug 2360. The journal has no room for the usage of the last project.
TEST_F(RecordQueuesTest, CreatesThatWaitForAUsageCounterCommitInTurn) {
  std::vector<InodeId> projects;
  projects.reserve(8);
  for (size_t index = 0; index < 8; ++index) {
    projects.push_back(MakeProject(fmt::format("project-{}", index)));
  }
  for (const InodeId project : std::span(projects).first(7)) {
    StartLoop(0, [=, this](Filesystem& filesystem, std::string name) -> Task<Status> {
      co_await cluster->GetNode(0).process->Sleep(100ms);
      CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {project, name}, S_IFREG));
      co_return Status();
    });
  }
  GetWorld().RunFor(2s);
  ASSERT_OK(RunTask(1, Projects(GetFilesystem(1)).CreateSnapshot(caller, projects.back(), {"s"})));
  // The aborted attempt leaves stale images to the attempts that wait for the counter.
  bool has_refused = false;
  InterceptFirstNode({}, [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kWrite && !std::exchange(has_refused, true);
  });
  const size_t count = ScaleLoad(170);
  const BurstResult result =
      RunBurst(count, 1, [&](Filesystem& filesystem, size_t index) -> Task<Status> {
        co_await cluster->GetNode(0).process->Sleep(100us * index);
        const EntryName entry = {projects.back(), std::to_string(index)};
        CO_RETURN_IF_ERROR(co_await filesystem.MakeSymlink(caller, entry, "target"));
        co_return Status();
      });
  cluster->GetHooks().intercept_command = nullptr;
  StopLoopsAfter({});
  ExpectLinearCost(result, count, 6, 8);
}

// Bug 3020. Each attribute adds its file to one pin list, and each link removes it.
TEST_F(RecordQueuesTest, UnnamedFilesWithAttributesChangeThePinListInTurn) {
  static constexpr size_t kFilesPerThread = 4;
  const size_t count = ScaleLoad(64);
  const BurstResult result =
      RunBurst(count, 1, [&](Filesystem& filesystem, size_t index) -> Task<Status> {
        for (size_t file_index = 0; file_index < kFilesPerThread; ++file_index) {
          CO_ASSIGN_OR_RETURN(const OpenedFile file,
                              co_await filesystem.CreateUnnamed(caller, root, 0644, O_RDWR));
          const InodeId id = file.attributes.id;
          const std::string attribute = "user.a";
          CO_RETURN_IF_ERROR(
              co_await filesystem.SetExtendedAttribute(caller, id, attribute, "v", 0));
          const EntryName entry = {root, fmt::format("{}-{}", index, file_index)};
          CO_RETURN_IF_ERROR(co_await filesystem.Link(caller, id, entry));
          filesystem.Release(file.handle);
        }
        co_return Status();
      });
  ExpectLinearCost(result, count * kFilesPerThread, 5, 12);
}

class RecordQueueOrderTest : public SimulatedVolumeTest {
 protected:
  Session& FormatAndStartSession() {
    Format({});
    return StartSession();
  }

  // Makes `uid` the root's owner. Each attempt first awaits `wait`, if that is set.
  Task<Status> SetRootOwner(uint32_t uid, std::function<Task<>(Transaction&)> wait = nullptr) {
    const RecordAddress address = superblock.GetRootInode().GetAddress();
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      ++attempt_count;
      if (wait) {
        co_await wait(transaction);
      }
      CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(address));
      inode.uid = uid;
      transaction.Write(address, inode);
      co_return Status();
    }));
    committed_uids.push_back(uid);
    co_return Status();
  }

  Session& session = FormatAndStartSession();
  std::vector<uint32_t> committed_uids;
  size_t attempt_count = 0;
};

TEST_F(RecordQueueOrderTest, TransactionsCommitInTheOrderOfTheirStartWithTwoAttemptsEach) {
  ASSERT_OK(Run(SetRootOwner(0)));
  attempt_count = 0;
  std::vector<Task<Status>> tasks;
  for (uint32_t uid = 1; uid <= 200; ++uid) {
    tasks.push_back(SetRootOwner(uid));
  }
  Run(WhenAll(std::move(tasks)));
  EXPECT_EQ(committed_uids.size(), 201);
  EXPECT_TRUE(std::ranges::is_sorted(committed_uids));
  EXPECT_LT(attempt_count, 2 * 200);
}

TEST_F(RecordQueueOrderTest, BodyMayWaitForALaterTransaction) {
  ASSERT_OK(Run(SetRootOwner(0)));
  const auto wait_for_last = [&](Transaction& transaction) -> Task<> {
    for (int count = 0; transaction.GetAttempt() > 0 && committed_uids.back() != 3 && count < 1000;
         ++count) {
      co_await process.Sleep(1ms);
    }
  };
  std::vector<Task<Status>> tasks;
  tasks.push_back(SetRootOwner(1));
  tasks.push_back(SetRootOwner(2, wait_for_last));
  tasks.push_back(SetRootOwner(3));
  Run(WhenAll(std::move(tasks)));
  EXPECT_THAT(committed_uids, testing::ElementsAre(0, 1, 3, 2));
}

}  // namespace
}  // namespace diskbound
