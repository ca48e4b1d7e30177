// The acquisition and the recall of directory keys.
#include "support/directory_key_fixture.h"
#include "support/run_with_waiter.h"
#include "tools/eviction/eviction.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class DirectoryKeysTest : public DirectoryKeyFixture {
 protected:
  DirectoryKeysTest() : DirectoryKeyFixture({.uses_read_leases = true}) {}

  // Lets `first_` try to acquire keys while `predicate` holds a command of a chmod by `changer`.
  void CheckChmodDuringAcquisition(Filesystem& changer,
                                   std::function<bool(const LunCommand&)> predicate) {
    ASSERT_OK(Run(first_.Lookup(root_, outer_name_)));
    HoldCommands(std::move(predicate));
    const auto chmod = world_.Start(process_, ChangeAttributes(changer, outer_, {.mode = 0700}));
    world_.RunFor(10ms);
    WalkRepeatedly({outer_name_, inner_name_});
    ASSERT_FALSE(chmod->has_value());
    ReleaseCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return chmod->has_value(); }, 1s));
    ASSERT_OK(chmod->value());
    EXPECT_EQ(RunForErrno(SendLookup(inner_name_)), EACCES);
  }
  [[nodiscard]] bool IsOuterIntent(const LunCommand& command) const {
    return command.kind == Command::Kind::kCompareAndWrite &&
           command.sector == outer_.GetAddress().sector;
  }
};

TEST_P(DirectoryKeysTest, EveryCoveredChangeRecallsTheKey) {
  const EntryName other_name = {outer_, "other"};
  const std::vector<std::function<Task<Status>(Filesystem&)>> changes = {
      [&](Filesystem& node) { return ChangeAttributes(node, inner_, {.mode = 0755}); },
      [&](Filesystem& node) { return ChangeAttributes(node, inner_, {.uid = 5}); },
      [&](Filesystem& node) { return ChangeAttributes(node, inner_, {.gid = 5}); },
      [&](Filesystem& node) { return node.RemoveDirectory(root_, inner_name_); },
      [&](Filesystem& node) {
        return node.Rename(root_, inner_name_, other_name, RenameMode::kReplace);
      },
      [&](Filesystem& node) {
        return node.Rename(root_, other_name, inner_name_, RenameMode::kExchange);
      },
      [&](Filesystem& node) {
        return node.Rename(root_, other_name, inner_name_, RenameMode::kReplace);
      }};
  for (Filesystem* const node : {&second_, &first_}) {
    for (const auto& change : changes) {
      world_.RunFor(10s);
      std::ignore = Run(second_.MakeNode(root_, inner_name_, S_IFDIR | 0777));
      inner_ = Run(first_.Lookup(root_, inner_name_)).value().id;
      ASSERT_NO_FATAL_FAILURE(CacheInner());
      ASSERT_OK(Run(change(*node)));
      EXPECT_TRUE(IsEntryCached(outer_name_));
      EXPECT_FALSE(IsEntryCached(inner_name_));
      const auto look_up_inner = [&](Filesystem& observer) {
        const Attributes found = Run(observer.Lookup(root_, inner_name_)).value_or(Attributes());
        return std::tuple(found.id, found.mode, found.uid, found.gid);
      };
      EXPECT_EQ(look_up_inner(first_), look_up_inner(second_));
    }
  }
}

TEST_P(DirectoryKeysTest, PendingIntentPreventsAnAcquisition) {
  CheckChmodDuringAcquisition(second_, [this](const auto& command) { return IsCommit(command); });
}

TEST_P(DirectoryKeysTest, ChangeFindsAPeersKeyThatPrecedesItsIntent) {
  CheckChmodDuringAcquisition(second_,
                              [this](const auto& command) { return IsOuterIntent(command); });
}

TEST_P(DirectoryKeysTest, ChangeFindsItsOwnNodesKeyThatPrecedesItsIntent) {
  CheckChmodDuringAcquisition(first_,
                              [this](const auto& command) { return IsOuterIntent(command); });
}

TEST_P(DirectoryKeysTest, InodeIsReadAfterTheKeyIsStored) {
  HoldCommands([this](const auto& command) { return IsKeyWrite(command); });
  WalkRepeatedly({outer_name_, inner_name_});
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0700})));
  ReleaseCommands();
  WalkRepeatedly({outer_name_, inner_name_});
  EXPECT_EQ(RunForErrno(SendLookup(inner_name_)), EACCES);
}

TEST_P(DirectoryKeysTest, LookupFromBeforeTheAcquisitionDoesNotNameTheKey) {
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == outer_name_.directory.GetAddress(kRootBucketIndex).sector) {
      plan.reply_delay = 100ms;
    }
  });
  const auto lookup = world_.Start(process_, first_.Lookup(root_, outer_name_));
  world_.RunFor(5ms);
  ReleaseCommands();
  ASSERT_OK(Run(RenameOuter(second_)));
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(Run(first_.Lookup(root_, MakeName("renamed"))));
  }
  world_.RunFor(200ms);
  ASSERT_OK(lookup->value());
  ASSERT_NO_FATAL_FAILURE(CachePath({MakeName("renamed")}));
  EXPECT_EQ(RunForErrno(SendLookup(outer_name_)), ENOENT);
}

TEST_P(DirectoryKeysTest, FalsePositiveInTheKeyTableOnlyDelaysAChange) {
  InodeId colliding = outer_;
  const Key key = {outer_, KeyKind::kDirectory};
  colliding.allocation_id +=
      uint64_t{key.GetFingerprint() - Key{outer_, KeyKind::kPath}.GetFingerprint()} << 32;
  const PathKey path_key = Run(first_.AcquirePathKey(colliding)).value();
  const Instant start_time = world_.Now();
  ASSERT_OK(Run(RenameOuter(second_)));
  EXPECT_LT(world_.Now() - start_time, 300ms);
}

TEST_P(DirectoryKeysTest, StalledHolderDefersAChangeUntilItsTakeoverAndDelaysNoCreate) {
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  StallFirst();
  CallWaiter waiter = {.may_defer = true};
  ASSERT_EQ(RunForErrno(RunWithWaiter(waiter, RenameOuter(second_))), ESTALE);
  const Instant start_time = world_.Now();
  MakeDirectory({outer_, "new"});
  EXPECT_LT(world_.Now() - start_time, 20ms);
  ASSERT_OK(Run(waiter.deferred_wait()));
  EXPECT_GT(world_.Now() - start_time, kLeasePeriod / 2);
  EXPECT_EQ(RunForErrno(RunWithWaiter(waiter, RenameOuter(second_))), 0);
}

TEST_P(DirectoryKeysTest, RemovalOfATreeTakesFewRecalls) {
  std::vector<EntryName> entries = {outer_name_};
  for (int index = 0; index < 6; ++index) {
    MakeDirectory(entries.emplace_back(outer_, fmt::format("{}", index)));
  }
  ASSERT_NO_FATAL_FAILURE(CachePath(entries));
  world_.RunFor(1s);
  ASSERT_OK(Run(second_.RemoveDirectory(root_, entries[1])));
  ASSERT_OK(Run(second_.RemoveDirectory(root_, entries[2])));
  ASSERT_OK(Run(SendLookup(outer_name_)));
  EXPECT_TRUE(IsEntryCached(outer_name_));
  EXPECT_FALSE(IsEntryCached(entries.back()));
}

TEST_P(DirectoryKeysTest, KeysOfEverNewDirectoriesCostFewWritesPerPublish) {
  constexpr int kPublishCount = 540;
  int write_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    write_count += IsKeyWrite(command) ? 1 : 0;
  });
  for (int index = 0; index < kPublishCount; ++index) {
    const EntryName entry = {inner_, fmt::format("{}", index)};
    MakeDirectory(entry);
    for (int count = 0; count < 3; ++count) {
      for (const EntryName& component : {outer_name_, inner_name_, entry}) {
        ASSERT_OK(Run(SendLookup(component)));
      }
    }
    world_.RunFor(100ms);
  }
  EXPECT_GT(write_count, 0);
  EXPECT_LT(write_count, kPublishCount * 0.08);
}

TEST_P(DirectoryKeysTest, CreateOfATemporaryNameAcquiresTheKeyAtALimitedRate) {
  constexpr int kDirectoryCount = 200;
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  int write_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    write_count += IsKeyWrite(command) ? 1 : 0;
  });
  const Instant start_time = world_.Now();
  for (int index = 0; index < kDirectoryCount; ++index) {
    const EntryName entry = {inner_, fmt::format("{}", index)};
    MakeDirectory(entry);
    const EntryName source = {Run(SendLookup(entry)).value().id, "tile.tmp"};
    first_.Release(Run(first_.Create(root_, source, 0644, O_WRONLY)).value().handle);
    ASSERT_OK(Run(first_.Rename(root_, source, {source.directory, "tile"}, RenameMode::kReplace)));
    world_.RunFor(10ms);
    if (index == 0) {
      ASSERT_OK(Run(SendLookup(entry)));
      EXPECT_TRUE(IsEntryCached(entry));
    }
  }
  EXPECT_LE(write_count, 33 + (world_.Now() - start_time) / 250ms);
  EXPECT_LT(write_count, kDirectoryCount / 2);
}

TEST_P(DirectoryKeysTest, CachedEntryBypassesNoPermissionCheck) {
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0770, .gid = user_.gid})));
  ASSERT_NO_FATAL_FAILURE(CacheInner());
  EXPECT_EQ(RunForErrno(first_.Lookup({.uid = 5, .gid = 5}, inner_name_)), EACCES);
}

class DirectoryKeysWithoutLeaseTest : public DirectoryKeyFixture {
 protected:
  // Evicts `first_`, which has the keys of outer/inner, and runs `change`. Then starts `call`
  // before a heartbeat can tell `first_` of the eviction, and returns its errno value.
  int CallAfterEviction(Task<Status> change, Task<Result<Attributes>> call) {
    WalkRepeatedly({outer_name_, inner_name_});
    StallFirst();
    EXPECT_THAT(Run(EvictNode(process_, tool_device_, "first")), Succeeds());
    EXPECT_THAT(Run(std::move(change)), Succeeds());
    InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.priority == Priority::kHeartbeat;
    });
    const auto result = world_.Start(process_, std::move(call));
    world_.RunFor(20ms);
    Heal();
    return result->value() ? 0 : result->value().error().code;
  }

  SimulatedDevice tool_device_{lun_, process_, "operator"};
};

TEST_P(DirectoryKeysWithoutLeaseTest, EvictedNodeFindsNoOldName) {
  EXPECT_EQ(CallAfterEviction(RenameOuter(second_), first_.Lookup(root_, outer_name_)), ENOENT);
}

TEST_P(DirectoryKeysWithoutLeaseTest, EvictedNodeSearchesWithNoOldPermissions) {
  EXPECT_EQ(
      CallAfterEviction(ChangeAttributes(second_, outer_, {.mode = 0700}), SendLookup(inner_name_)),
      EACCES);
}

TEST_P(DirectoryKeysWithoutLeaseTest, EvictedNodeUsesNoOldPermissions) {
  const EntryName entry = {inner_, "file"};
  EXPECT_EQ(CallAfterEviction(ChangeAttributes(second_, inner_, {.mode = 0755}),
                              first_.MakeNode(user_, entry, S_IFREG | 0644)),
            EACCES);
  EXPECT_EQ(RunForErrno(second_.Lookup(root_, entry)), ENOENT);
}

TEST_P(DirectoryKeysWithoutLeaseTest, LookupReturnsTheCurrentOwner) {
  const InodeId file = WriteDurably(first_, "file", "data");
  for (const auto& [entry, id] : {std::pair(outer_name_, outer_), {MakeName("file"), file}}) {
    ASSERT_OK(Run(SendLookup(entry)));
    ASSERT_OK(Run(ChangeAttributes(second_, id, {.uid = 5})));
    EXPECT_EQ(Run(SendLookup(entry)).value().uid, 5);
  }
}

TEST_P(DirectoryKeysWithoutLeaseTest, CreateDoesNotCommitAfterAChmodThatForbidsIt) {
  const EntryName entry = {inner_, "late"};
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kCompareAndWrite &&
                   command.sector == inner_.GetAddress(kRootBucketIndex).sector;
  });
  const auto create = world_.Start(process_, first_.MakeNode(user_, entry, S_IFREG | 0644));
  world_.RunFor(200ms);
  ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.mode = 0755})));
  ASSERT_FALSE(create->has_value());
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return create->has_value(); }, 1s));
  EXPECT_TRUE(HasErrorCode(create->value(), EACCES));
}

TEST_P(DirectoryKeysWithoutLeaseTest, CreateByRootDoesNotCommitInAnImmutableDirectory) {
  // Only the volume's first flag makes a cut, which would also abort the create.
  for (const bool is_immutable : {true, false}) {
    ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.flags = ProtectionFlags{is_immutable}})));
  }
  ASSERT_OK(Run(first_.MakeNode(root_, {inner_, "early"}, S_IFREG | 0644)));
  const EntryName entry = {inner_, "late"};
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kCompareAndWrite &&
                   command.sector == inner_.GetAddress(kRootBucketIndex).sector;
  });
  const auto create = world_.Start(process_, first_.MakeNode(root_, entry, S_IFREG | 0644));
  world_.RunFor(200ms);
  ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.flags = ProtectionFlags{true}})));
  ASSERT_FALSE(create->has_value());
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return create->has_value(); }, 1s));
  EXPECT_TRUE(HasErrorCode(create->value(), EPERM));
}

INSTANTIATE_TEST_SUITE_P(Fencing, DirectoryKeysWithoutLeaseTest, testing::Bool(),
                         GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, DirectoryKeysTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
