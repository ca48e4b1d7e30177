// Filesystem::AdmitCreate.
#include "base/concurrency.h"
#include "base/coverage.h"
#include "support/node_pair_fixture.h"
#include "support/run_with_waiter.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class CreateAdmissionTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    // Each command takes a millisecond, and the LUN executes 500 compare-and-writes a second.
    InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
      plan.reply_delay = 1ms;
      if (command.kind == Command::Kind::kCompareAndWrite) {
        queue_end_ = std::max(queue_end_, world_.Now()) + 2ms;
        plan.request_delay = queue_end_ - world_.Now();
      }
    });
  }

  Task<CreatePermit> AdmitCreate(std::string directory, std::string name,
                                 std::function<bool()> has_call_ended = nullptr) {
    const PathHint hint = {MakeName("").directory, {std::move(directory), std::move(name)}};
    co_return co_await first_.AdmitCreate(hint, std::move(has_call_ended));
  }

  // `lock` stands for the kernel's lock of the directory `id`, which is named `directory`.
  Task<Status> PublishFile(std::string directory, InodeId id, Semaphore& lock, std::string name) {
    const EntryName source = {id, name + ".tmp"};
    const EntryName target = {id, name};
    CreatePermit permit = co_await AdmitCreate(directory, source.name);
    Semaphore::Permit lock_permit = co_await lock.Acquire();
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await first_.Create(root_, source, 0644, O_WRONLY | O_EXCL));
    lock_permit.reset();
    permit.reset();
    CO_RETURN_IF_ERROR(co_await Append(first_, file.handle, name));
    CO_RETURN_IF_ERROR(co_await first_.Sync(file.handle));
    CO_RETURN_IF_ERROR(co_await first_.Flush(file.handle));
    first_.Release(file.handle);
    lock_permit = co_await lock.Acquire();
    co_return co_await first_.Rename(root_, source, target, RenameMode::kReplace);
  }

  // Starts all publishes at once, and returns how many lacked one of their deferred intents.
  uint64_t PublishBurst(size_t file_count, size_t directory_count) {
    std::vector<InodeId> ids;
    std::deque<Semaphore> locks;
    for (size_t index = 0; index < directory_count; ++index) {
      ids.push_back(
          Run(first_.MakeNode(root_, MakeName(std::to_string(index)), S_IFDIR | 0755))->id);
      locks.emplace_back(process_, 1);
    }
    std::vector<Task<Status>> publishes;
    for (size_t number = 0; number < file_count; ++number) {
      const size_t index = number % directory_count;
      publishes.push_back(
          PublishFile(std::to_string(index), ids[index], locks[index], std::to_string(number)));
    }
    TakeBranchCounts();
    for (const Status& status : Run(WhenAll(std::move(publishes)))) {
      EXPECT_TRUE(status);
    }
    return file_count - GetBranchCount("deferred.second_body_taken");
  }

  Instant queue_end_{};
};

TEST_P(CreateAdmissionTest, BacklogInOneDirectoryKeepsAllDeferredIntents) {
  EXPECT_EQ(PublishBurst(/*file_count=*/100, /*directory_count=*/1), 0);
}

// Many simultaneous calls of Sync can still exceed the room for their second bodies.
TEST_P(CreateAdmissionTest, BacklogInManyDirectoriesKeepsMostDeferredIntents) {
  EXPECT_LE(PublishBurst(/*file_count=*/200, /*directory_count=*/100), 40);
}

TEST_P(CreateAdmissionTest, ThirdCreateInADirectoryWaitsForTheFirst) {
  CreatePermit first_permit = Run(AdmitCreate("a", "1.tmp"));
  const CreatePermit second_permit = Run(AdmitCreate("a", "2.tmp"));
  const auto third_permit = world_.Start(process_, AdmitCreate("a", "3.tmp"));
  const Instant start_time = world_.Now();
  EXPECT_NE(Run(AdmitCreate("b", "1.tmp")), nullptr);
  EXPECT_FALSE(third_permit->has_value());
  first_permit.reset();
  ASSERT_TRUE(world_.RunUntil([&] { return third_permit->has_value(); }, 1s));
  EXPECT_EQ(world_.Now(), start_time);
}

TEST_P(CreateAdmissionTest, PermitsOfBlockedCallsExpire) {
  const Instant start_time = world_.Now();
  std::vector<CreatePermit> permits(3);
  std::ranges::generate(permits, [&] { return Run(AdmitCreate("a", "1.tmp")); });
  EXPECT_NE(permits.back(), nullptr);
  EXPECT_LT(world_.Now() - start_time, 100ms);
}

TEST_P(CreateAdmissionTest, PermitsOfEndedCallsAreRemovedAtOnce) {
  const Instant start_time = world_.Now();
  std::vector<CreatePermit> permits(3);
  std::ranges::generate(permits,
                        [&] { return Run(AdmitCreate("a", "1.tmp", [] { return true; })); });
  EXPECT_EQ(world_.Now(), start_time);
}

TEST_P(CreateAdmissionTest, OpenFilesThatFillTheJournalDelayNoSingleThread) {
  TakeBranchCounts();
  for (int number = 0; number < 40; ++number) {
    const std::string name = fmt::format("{}.tmp", number);
    const CreatePermit permit = Run(AdmitCreate("a", name));
    OpenAndAppend(first_, name, "unsynced");
  }
  EXPECT_GT(GetBranchCount("deferred.journal_full"), 0);
  EXPECT_EQ(GetBranchCount("create.admission_delayed"), 0);
}

TEST_P(CreateAdmissionTest, OutageAndFatalSignalEndTheWait) {
  constexpr int kQueueLength = 1000;
  std::vector<decltype(world_.Start(process_, AdmitCreate("", "")))> permits(kQueueLength);
  std::ranges::generate(permits, [&] { return world_.Start(process_, AdmitCreate("a", "1.tmp")); });
  CallWaiter waiter = {.is_abandoned = [] { return true; }};
  EXPECT_EQ(Run(RunWithWaiter(waiter, AdmitCreate("a", "2.tmp"))), nullptr);
  ASSERT_FALSE(permits.back()->has_value());
  StallFirst();
  EXPECT_TRUE(world_.RunUntil([&] { return permits.back()->has_value(); }, 4s));
}

// Bug 3520. The permits are never released, so each pair delays the queue until it expires.
TEST_P(CreateAdmissionTest, WaitEndsAfterHalfALeasePeriod) {
  constexpr int kQueueLength = 2000;
  std::vector<decltype(world_.Start(process_, AdmitCreate("", "")))> permits(kQueueLength);
  std::ranges::generate(permits, [&] { return world_.Start(process_, AdmitCreate("a", "1.tmp")); });
  ASSERT_TRUE(world_.RunUntil([&] { return permits.back()->has_value(); }, kLeasePeriod * 11 / 20));
  EXPECT_EQ(permits.back()->value(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Fencing, CreateAdmissionTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
