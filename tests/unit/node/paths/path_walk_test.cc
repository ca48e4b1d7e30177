// Rules W1 to W3 of PathWalk.
#include "support/directory_key_fixture.h"
#include "support/key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class PathWalkTest : public DirectoryKeyFixture {
 protected:
  void AcquireKeys() {
    WalkRepeatedly({outer_name_, inner_name_});
    world_.RunFor(2s);
    WalkRepeatedly({outer_name_, inner_name_});
  }
  // Creates the file "outer/file", and lets `first_` cache its path without a key.
  InodeId CreateCachedFile() {
    const InodeId id = Run(second_.MakeNode(root_, {outer_, "file"}, S_IFREG | 0644)).value().id;
    CHECK(Run(first_.GetPermissions(outer_name_.directory)));
    CHECK(Run(SendLookup(outer_name_)));
    CHECK(Run(SendLookup({outer_, "file"})));
    return id;
  }
  void BeginWalk(std::vector<std::string> names, std::optional<int> open_flags = std::nullopt) {
    const PathHint hint = {
        .directory = outer_name_.directory, .names = std::move(names), .open_flags = open_flags};
    walk_ = first_.BeginWalk(user_, {&hint, 1});
  }
  // Sends the GETATTR and the LOOKUP of each component.
  Task<Result<Attributes>> WalkPath(std::vector<std::string> names) {
    Attributes current = {.id = outer_name_.directory};
    for (const std::string& name : names) {
      CO_RETURN_IF_ERROR(co_await first_.GetPermissions(current.id, walk_));
      const EntryName entry = {current.id, name};
      CO_ASSIGN_OR_RETURN(current, co_await first_.Lookup(user_, entry, walk_));
    }
    co_return current;
  }
  // Returns the serial round trips of a walk of `names` by `first_`, which must end with `error`.
  int CountWalkRoundTrips(const std::vector<std::string>& names, int error = 0) {
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& plan) { plan.is_held = true; });
    BeginWalk(names);
    const auto result = world_.Start(process_, WalkPath(names));
    int count = 0;
    for (; !world_.RunUntil([&] { return result->has_value(); }, 20ms); ++count) {
      lun_.ReleaseHeldCommands();
    }
    ReleaseCommands();
    EXPECT_EQ(result->value() ? 0 : result->value().error().code, error);
    return count;
  }
  std::optional<uint64_t> GetSizeAtOpen(InodeId id) {
    return first_.GetSizeAtOpen(
        Run(first_.Open(user_, id, O_RDONLY, /*is_execution=*/false, walk_)).value());
  }
  void TearDown() override {
    DirectoryKeyFixture::TearDown();
    walk_ = nullptr;
  }

  RecordingHooks hooks_{process_};
  PathWalkPointer walk_;
};

TEST_P(PathWalkTest, KnownPathTakesOneRoundTrip) {
  const InodeId id = Run(second_.MakeNode(root_, {inner_, "file"}, S_IFREG | 0644)).value().id;
  AcquireKeys();
  ASSERT_OK(Run(SendLookup({inner_, "file"})));
  const Instant start_time = world_.Now();
  InterceptFirst([&](const LunCommand& /*command*/, CommandPlan& plan) {
    plan.is_held = world_.Now() > start_time;
  });
  BeginWalk({"outer", "inner", "file"});
  const auto result = world_.Start(process_, WalkPath({"outer", "inner", "file"}));
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
  EXPECT_EQ(result->value().value().id, id);
  const auto attributes = world_.Start(process_, first_.GetAttributes(id, walk_));
  EXPECT_TRUE(world_.RunUntil([&] { return attributes->has_value(); }, 1s));
}

TEST_P(PathWalkTest, UnknownPathTakesOneRoundTripPerComponent) {
  MakeDirectory({MakeDirectory({inner_, "third"}), "fourth"});
  // Caches the root and the journal of `second_`.
  ASSERT_EQ(RunForErrno(SendLookup(MakeName("absent"))), ENOENT);
  EXPECT_EQ(CountWalkRoundTrips({"outer", "inner", "third", "fourth", "absent"}, ENOENT), 4);
}

TEST_P(PathWalkTest, NewSiblingOfAComponentCostsNoFurtherRoundTrip) {
  const InodeId id = MakeDirectory({inner_, "third"});
  ASSERT_OK(Run(WalkPath({"outer", "inner", "third"})));
  MakeDirectory({outer_, "sibling"});
  // Caches the journal of `second_`, but not the leaf of `outer_`.
  MakeDirectory({id, "fourth"});
  ASSERT_OK(Run(SendLookup({id, "fourth"})));
  EXPECT_EQ(CountWalkRoundTrips({"outer", "inner", "third"}), 1);
}

TEST_P(PathWalkTest, WalkStoresTheKeyOfItsOpen) {
  first_.SetCacheHooks(&hooks_);
  // The first open also stores a key for the whole kernel.
  ASSERT_OK(Run(first_.Open(root_, WriteDurably(second_, "other", "text"), O_RDONLY)));
  const InodeId id = WriteDurably(second_, "tile", "text");
  BeginWalk({"tile"}, O_RDONLY);
  ASSERT_OK(Run(WalkPath({"tile"})));
  world_.RunFor(5ms);
  HoldCommands([this](const LunCommand& command) { return IsKeyWrite(command); });
  const auto opened = world_.Start(process_, first_.Open(user_, id, O_RDONLY));
  ASSERT_TRUE(world_.RunUntil([&] { return opened->has_value(); }, 100ms));
  EXPECT_TRUE(opened->value());
}

TEST_P(PathWalkTest, ReopenSendsNoCommandAfterItsWalk) {
  first_.SetCacheHooks(&hooks_);
  const InodeId id = WriteDurably(second_, "tile", "text");
  ASSERT_EQ(ReadText(first_, "tile"), "text");
  BeginWalk({"tile"}, O_RDWR);
  ASSERT_OK(Run(WalkPath({"tile"})));
  const Instant start_time = world_.Now();
  EXPECT_EQ(GetSizeAtOpen(id), 4);
  EXPECT_EQ(world_.Now(), start_time);
}

TEST_P(PathWalkTest, ReopenReadsTheInodeAgainAfterARecall) {
  first_.SetCacheHooks(&hooks_);
  const InodeId id = WriteDurably(second_, "tile", "text");
  ASSERT_EQ(ReadText(first_, "tile"), "text");
  BeginWalk({"tile"}, O_RDONLY);
  ASSERT_OK(Run(WalkPath({"tile"})));
  ASSERT_OK(Run(ChangeAttributes(second_, id, {.size = 9})));
  EXPECT_EQ(GetSizeAtOpen(id), 9);
}

TEST_P(PathWalkTest, OpenDoesNotUseAnInodeThatPrecedesItsKey) {
  first_.SetCacheHooks(&hooks_);
  const InodeId id = WriteDurably(second_, "tile", "text");
  ASSERT_OK(Run(SendLookup(MakeName("tile"))));
  HoldCommands([this](const LunCommand& command) {
    return command.initiator == "first" && IsKeyWrite(command);
  });
  BeginWalk({"tile"}, O_RDONLY);
  ASSERT_OK(Run(WalkPath({"tile"})));
  ASSERT_OK(Run(ChangeAttributes(second_, id, {.size = 9})));
  ReleaseCommands();
  EXPECT_EQ(GetSizeAtOpen(id), 9);
}

TEST_P(PathWalkTest, KeyIsNotUsedAfterAnUnnoticedTakeover) {
  AcquireKeys();
  StallFirst();
  ASSERT_OK(Run(RenameOuter(second_)));
  BeginWalk({"outer"});
  const auto result = world_.Start(process_, WalkPath({"outer"}));
  world_.RunFor(10ms);
  ASSERT_FALSE(result->has_value());
  Heal();
  EXPECT_TRUE(HasErrorCode(result->value(), ENOENT));
}

TEST_P(PathWalkTest, NewerKeyNeedsANewerConfirmation) {
  AcquireKeys();
  BeginWalk({"outer", "inner"});
  ASSERT_OK(Run(WalkPath({"outer"})));
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0755})));
  world_.RunFor(20s);
  AcquireKeys();
  // After a takeover here, the key of `inner_` could be older than the new mode.
  StallFirst();
  const auto result = world_.Start(process_, first_.GetPermissions(outer_, walk_));
  world_.RunFor(100ms);
  EXPECT_FALSE(result->has_value());
}

TEST_P(PathWalkTest, PrefetchIsNotOlderThanItsParent) {
  CreateCachedFile();
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0700})));
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == outer_.GetAddress().sector;
  });
  BeginWalk({"outer", "file"});
  const auto result = world_.Start(process_, WalkPath({"outer", "file"}));
  world_.RunFor(100ms);
  // The directory is never both searchable and the parent of the file.
  ASSERT_OK(Run(second_.Unlink(root_, {outer_, "file"})));
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0755})));
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
  EXPECT_TRUE(HasErrorCode(result->value(), ENOENT));
}

TEST_P(PathWalkTest, PrefetchIsNotOlderThanTheEntryOfAnInitialDirectory) {
  ASSERT_OK(Run(second_.MakeNode(root_, {inner_, "file"}, S_IFREG | 0644)));
  // Without keys, the reads of the permissions would advance the walk's time too.
  AcquireKeys();
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == outer_name_.directory.GetAddress(kRootBucketIndex).sector;
  });
  // A link in "new" could lead to the file, which the walk prefetches before "new" exists.
  const std::array<PathHint, 2> hints = {{{inner_, {"file"}}, {outer_name_.directory, {"new"}}}};
  walk_ = first_.BeginWalk(user_, hints);
  const auto result = world_.Start(process_, WalkPath({"new"}));
  world_.RunFor(100ms);
  ASSERT_OK(Run(second_.Rename(root_, {inner_, "file"}, {inner_, "other"}, RenameMode::kReplace)));
  MakeDirectory(MakeName("new"));
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
  ASSERT_OK(result->value());
  EXPECT_EQ(RunForErrno(first_.Lookup(user_, {inner_, "file"}, walk_)), ENOENT);
}

TEST_P(PathWalkTest, ChangedDirectoryIsNotTakenForAnInitialOne) {
  ASSERT_OK(Run(second_.MakeNode(root_, {outer_, "file"}, S_IFREG | 0644)));
  ASSERT_OK(Run(ChangeAttributes(second_, outer_, {.mode = 0700})));
  ASSERT_OK(Run(first_.GetPermissions(outer_name_.directory)));
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == outer_.GetAddress().sector;
  });
  // The cache has nothing about the directory, so its leaf is read beside its inode.
  BeginWalk({"outer", "file"});
  const auto result = world_.Start(process_, WalkPath({"outer", "file"}));
  world_.RunFor(100ms);
  ASSERT_OK(Run(second_.Unlink(root_, {outer_, "file"})));
  // The inode gets its initial mode, and equal times.
  ASSERT_OK(Run(ChangeAttributes(second_, outer_,
                                 {.mode = 0777,
                                  .access_time = AttributeChanges::kNow,
                                  .modification_time = AttributeChanges::kNow})));
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
  EXPECT_TRUE(HasErrorCode(result->value(), ENOENT));
}

TEST_P(PathWalkTest, PrefetchDoesNotUndoALocalRename) {
  CreateCachedFile();
  BeginWalk({"outer", "inner"});
  ASSERT_OK(Run(WalkPath({"outer"})));
  world_.RunFor(10ms);
  ASSERT_OK(Run(first_.Rename(root_, inner_name_, {outer_, "other"}, RenameMode::kReplace)));
  EXPECT_EQ(RunForErrno(first_.Lookup(user_, inner_name_, walk_)), ENOENT);
}

TEST_P(PathWalkTest, ReusedInodeDoesNotUndoALocalChange) {
  const InodeId id = CreateCachedFile();
  BeginWalk({"outer", "file"});
  ASSERT_OK(Run(WalkPath({"outer", "file"})));
  ASSERT_OK(Run(ChangeAttributes(first_, id, {.mode = 0600})));
  EXPECT_EQ(Run(first_.GetAttributes(id, walk_)).value().mode, S_IFREG | 0600);
}

TEST_P(PathWalkTest, AttributesIncludeAPeersUnsyncedWrites) {
  const InodeId id = WriteDurably(second_, "log", "old");
  OpenAndAppend(second_, "log", "new", O_APPEND);
  // The walk reuses only an inode whose version has no undecided intent and is cached.
  ASSERT_OK(Run(SendLookup(MakeName("log"))));
  BeginWalk({"log"});
  ASSERT_EQ(Run(WalkPath({"log"})).value().size, 3);
  EXPECT_EQ(Run(first_.GetAttributes(id, walk_)).value().size, 6);
}

INSTANTIATE_TEST_SUITE_P(Fencing, PathWalkTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
