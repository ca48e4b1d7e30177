// Answers from memory, the kernel's entries, and the walks that use them across a takeover.
#include "support/directory_key_fixture.h"
#include "tools/eviction/eviction.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class PathCacheTest : public DirectoryKeyFixture {
 protected:
  // The kernel gets entries only under a read lease.
  PathCacheTest() : DirectoryKeyFixture({.uses_read_leases = true}) {}

  // Lets `second_` take `first_` over and run `change` while the kernel's entries stay valid.
  void ChangeDuringPause(Task<Status> change) {
    ASSERT_NO_FATAL_FAILURE(CacheInner());
    hooks_.frozen_time = process_.Now();
    // This confirmation precedes the expiry, so it does not cover later walks.
    ASSERT_EQ(RunForErrno(SendStat(inner_)), 0);
    StallFirst();
    world_.RunFor(kLeasePeriod);
    ASSERT_OK(Run(std::move(change)));
  }
  // Sends `request` before `first_` can notice its takeover, and returns its errno value.
  template <typename T>
  int ResumeWithRequest(Task<Result<T>> request) {
    InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.priority == Priority::kHeartbeat;
    });
    const auto result = world_.Start(process_, std::move(request));
    world_.RunFor(20ms);
    hooks_.frozen_time.reset();
    ReleaseCommands();
    CHECK(world_.RunUntil([&] { return result->has_value(); }, 3 * kLeasePeriod));
    return result->value() ? 0 : result->value().error().code;
  }
  Task<Result<Attributes>> SendStat(InodeId id, pid_t thread_id = kThreadId) {
    return SendRequest({thread_id, id}, first_.GetAttributes(id));
  }
  // Returns for how long `change` waits after the kernel has received the entry "inner".
  Duration MeasureWaitAfterEntry(Task<Status> change) {
    CacheInner();
    const Instant start_time = world_.Now();
    EXPECT_EQ(RunForErrno(std::move(change)), 0);
    return world_.Now() - start_time;
  }
};

class PathCacheWithoutLeaseTest : public DirectoryKeyFixture {
 protected:
  // Evicts `first_` and runs `change`. Then walks outer/inner from the memory of `first_`, ends the
  // walk with `call`, and returns its errno value.
  template <typename T>
  int WalkAfterEviction(Task<Status> change, Task<Result<T>> call) {
    CacheInner();
    StallFirst();
    EXPECT_THAT(Run(EvictNode(process_, tool_device_, "first")), Succeeds());
    EXPECT_THAT(Run(std::move(change)), Succeeds());
    EXPECT_TRUE(FindCachedEntry(outer_name_));
    EXPECT_TRUE(FindCachedEntry(inner_name_));
    InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.priority == Priority::kHeartbeat;
    });
    const auto result = world_.Start(process_, SendRequest({kThreadId, inner_}, std::move(call)));
    world_.RunFor(20ms);
    Heal();
    return result->value() ? 0 : result->value().error().code;
  }

  SimulatedDevice tool_device_{lun_, process_, "operator"};
};

TEST_P(PathCacheWithoutLeaseTest, StaleWalkIsRefused) {
  EXPECT_EQ(WalkAfterEviction(RenameOuter(second_), first_.GetAttributes(inner_)), ESTALE);
}

TEST_P(PathCacheWithoutLeaseTest, StaleWalkCreatesNothing) {
  const EntryName entry = {inner_, "file"};
  EXPECT_EQ(WalkAfterEviction(ChangeAttributes(second_, outer_, {.mode = 0700}),
                              first_.MakeNode(user_, entry, S_IFREG | 0644)),
            ESTALE);
  EXPECT_EQ(RunForErrno(second_.Lookup(root_, entry)), ENOENT);
}

TEST_P(PathCacheWithoutLeaseTest, StaleWalkReturnsNoErrorOfItsChange) {
  const EntryName entry = {inner_, "existing"};
  MakeDirectory(entry);
  EXPECT_EQ(WalkAfterEviction(RenameOuter(second_), first_.MakeNode(user_, entry, S_IFDIR | 0755)),
            ESTALE);
}

TEST_P(PathCacheWithoutLeaseTest, DescriptorSurvivesATakeover) {
  hooks_.may_have_walked = false;
  EXPECT_EQ(WalkAfterEviction(RenameOuter(second_), first_.GetAttributes(inner_)), 0);
}

TEST_P(PathCacheWithoutLeaseTest, WalkThroughUnchangedEntriesSurvivesATakeover) {
  EXPECT_EQ(WalkAfterEviction(ChangeAttributes(second_, inner_, {.mode = 0755}),
                              first_.GetAttributes(inner_)),
            0);
}

TEST_P(PathCacheWithoutLeaseTest, KernelGetsNoEntry) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  EXPECT_EQ(FindCachedEntry(outer_name_).value().timeout, 0ms);
}

TEST_P(PathCacheWithoutLeaseTest, LastLookupOfAWalkWaitsForAConfirmation) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  StallFirst();
  PathWalk walk = {kThreadId, outer_};
  EXPECT_FALSE(first_.FindCachedEntry(user_, inner_name_, walk, /*allows_timeout=*/true));
  EXPECT_TRUE(walk.needs_continuation);
  const auto result = world_.Start(process_, SendRequest(walk, first_.Lookup(user_, inner_name_)));
  world_.RunFor(1s);
  EXPECT_FALSE(result->has_value());
}

TEST_P(PathCacheWithoutLeaseTest, PublishInAGroupDirectoryReadsNoDirectoryInode) {
  for (const InodeId id : {outer_, inner_}) {
    ASSERT_OK(Run(ChangeAttributes(second_, id, {.mode = 02770, .gid = user_.gid})));
  }
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  const std::set<SectorNumber> sectors = {inner_.GetAddress().sector, outer_.GetAddress().sector,
                                          outer_.GetAddress(kRootBucketIndex).sector,
                                          outer_name_.directory.GetAddress().sector};
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    EXPECT_FALSE(sectors.contains(command.sector));
  });
  const EntryName source = {inner_, "tile.tmp"};
  const EntryName target = {inner_, "tile"};
  const PathWalk walk = {kThreadId, inner_};
  ASSERT_OK(Run(SendLookup(outer_name_)));
  ASSERT_OK(Run(SendLookup(inner_name_)));
  ASSERT_EQ(RunForErrno(SendLookup(source)), ENOENT);
  const auto file = Run(SendRequest(walk, first_.Create(user_, source, 0644, O_WRONLY)));
  ASSERT_OK(Run(first_.Sync(file.value().handle)));
  ASSERT_OK(Run(SendRequest(walk, first_.Rename(user_, source, target, RenameMode::kReplace))));
}

TEST_P(PathCacheTest, LookupOfANewFileIsCurrentIfItIsOpenOrExecutable) {
  for (const bool is_open : {false, true}) {
    const EntryName entry = MakeName(is_open ? "open" : "executable");
    const OpenedFile file =
        Run(first_.Create(root_, entry, is_open ? 0644 : 04755, O_WRONLY)).value();
    ASSERT_OK(Run(Append(first_, file.handle, "data")));
    ASSERT_OK(Run(first_.Sync(file.handle)));
    if (!is_open) {
      first_.Release(file.handle);
    }
    ASSERT_OK(Run(ChangeAttributes(second_, file.attributes.id, {.mode = 0600})));
    EXPECT_EQ(Run(first_.Lookup(root_, entry)).value().mode, S_IFREG | 0600);
  }
}

TEST_P(PathCacheTest, CachedEntryBypassesNoPermissionCheck) {
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0770, .gid = user_.gid})));
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  EXPECT_EQ(FindCachedEntry(outer_name_).value().timeout, 200ms);
  EXPECT_EQ(FindCachedEntry(inner_name_).value().timeout, 0ms);
  PathWalk walk = {kThreadId, outer_};
  EXPECT_FALSE(first_.FindCachedEntry({.uid = 5, .gid = 5}, inner_name_, walk, true));
}

TEST_P(PathCacheTest, ChangeWaitsForTheEntryOfItsDirectory) {
  EXPECT_GT(MeasureWaitAfterEntry(ChangeAttributes(second_, inner_, {.mode = 0})), 200ms);
}

TEST_P(PathCacheTest, ChangeWaitsForTheEntriesInItsDirectory) {
  EXPECT_GT(MeasureWaitAfterEntry(ChangeAttributes(first_, outer_name_.directory, {.mode = 0})),
            200ms);
}

TEST_P(PathCacheTest, ChangeWaitsForATimeoutThatHasNotStarted) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  hooks_.has_processed_reply = false;
  ASSERT_TRUE(FindCachedEntry(outer_name_));
  const auto rename = world_.Start(process_, RenameOuter(second_));
  world_.RunFor(2s);
  hooks_.has_processed_reply = true;
  world_.RunFor(200ms);
  EXPECT_FALSE(rename->has_value());
  world_.RunFor(500ms);
  ASSERT_OK(rename->value());
}

TEST_P(PathCacheWithoutLeaseTest, NodeWithoutARecentConfirmationAnswersNothingFromMemory) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  StallFirst();
  world_.RunFor(1s);
  EXPECT_FALSE(FindCachedEntry(outer_name_));
}

TEST_P(PathCacheWithoutLeaseTest, NodeWithoutARecentHeartbeatAnswersNothingFromMemory) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kCompareAndWrite;
  });
  world_.RunFor(kLeasePeriod / 3);
  ASSERT_OK(Run(SendLookup(outer_name_)));
  EXPECT_FALSE(FindCachedEntry(outer_name_));
}

TEST_P(PathCacheTest, StaleWalkIsRefusedOncePerThread) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(RenameOuter(second_)));
  EXPECT_EQ(ResumeWithRequest(SendStat(inner_)), ESTALE);
  EXPECT_EQ(RunForErrno(SendStat(inner_)), 0);
  EXPECT_EQ(RunForErrno(SendStat(outer_, kThreadId + 1)), ESTALE);
  EXPECT_EQ(RunForErrno(SendLookup(outer_name_)), ENOENT);
  EXPECT_EQ(RunForErrno(SendLookup(outer_name_)), ENOENT);
}

TEST_P(PathCacheTest, RefusedLookupIsRefusedAgainUntilTheWalkRestarts) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(RenameOuter(second_)));
  EXPECT_EQ(ResumeWithRequest(SendLookup(inner_name_)), ESTALE);
  EXPECT_EQ(RunForErrno(SendLookup(inner_name_)), ESTALE);
  EXPECT_EQ(RunForErrno(SendLookup(MakeName("renamed"))), 0);
  EXPECT_EQ(RunForErrno(SendLookup(inner_name_)), 0);
}

TEST_P(PathCacheTest, StaleWalkCreatesNothing) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(ChangeAttributes(second_, outer_, {.mode = 0700})));
  const EntryName entry = {inner_, "file"};
  EXPECT_EQ(ResumeWithRequest(
                SendRequest({kThreadId, inner_}, first_.MakeNode(user_, entry, S_IFREG | 0644))),
            ESTALE);
  EXPECT_EQ(RunForErrno(second_.Lookup(root_, entry)), ENOENT);
}

TEST_P(PathCacheTest, StaleWalkReturnsNoErrorOfItsChange) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(RenameOuter(second_)));
  EXPECT_EQ(ResumeWithRequest(SendRequest({kThreadId, outer_},
                                          first_.MakeNode(user_, inner_name_, S_IFDIR | 0755))),
            ESTALE);
}

TEST_P(PathCacheTest, NoWalkIsJudgedBeforeTheStaleEntriesHaveExpired) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(RenameOuter(second_)));
  Heal();
  const auto result = world_.Start(process_, SendStat(inner_));
  world_.RunFor(1s);
  EXPECT_FALSE(result->has_value());
}

TEST_P(PathCacheTest, DescriptorSurvivesATakeover) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(RenameOuter(second_)));
  hooks_.may_have_walked = false;
  EXPECT_EQ(ResumeWithRequest(SendStat(inner_)), 0);
}

TEST_P(PathCacheTest, WalkThroughUnchangedEntriesSurvivesATakeover) {
  ASSERT_NO_FATAL_FAILURE(ChangeDuringPause(ChangeAttributes(second_, inner_, {.mode = 0755})));
  EXPECT_EQ(ResumeWithRequest(SendStat(inner_)), 0);
}

TEST_P(PathCacheTest, WalkDoesNotShareAConfirmationFromBeforeItsRequest) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  hooks_.frozen_time = process_.Now();
  lun_.GetOptions().command_timeout = 2 * kLeasePeriod;
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind != Command::Kind::kRead;
    plan.reply_delay = kLeasePeriod;
  });
  ASSERT_TRUE(world_.RunUntil([&] { return !first_.GetReadLeaseHolder(); }, kLeasePeriod));
  const PathWalk walk = {kThreadId + 1, inner_};
  const auto early_result = world_.Start(process_, SendRequest(walk, first_.ValidatePathWalk()));
  ASSERT_OK(Run(RenameOuter(second_)));
  ASSERT_FALSE(early_result->has_value());
  StallFirst();
  const auto result = world_.Start(process_, SendRequest(walk, first_.ValidatePathWalk()));
  ASSERT_TRUE(world_.RunUntil([&] { return early_result->has_value(); }, kLeasePeriod));
  hooks_.frozen_time.reset();
  Heal();
  EXPECT_TRUE(HasErrorCode(result->value(), ESTALE));
}

INSTANTIATE_TEST_SUITE_P(Fencing, PathCacheWithoutLeaseTest, testing::Bool(), GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, PathCacheTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
