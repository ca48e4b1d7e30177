// The acquisition, use and recall of contents keys.
#include <absl/cleanup/cleanup.h>

#include "support/contents_key_fixture.h"
#include "support/run_with_waiter.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class ContentsKeysTest : public ContentsKeyFixture {
 protected:
  // Everything that `node` reports about `inner_` and `file_`.
  std::string DescribeContents(Filesystem& node) {
    std::string text;
    const auto listing = Run(node.ListDirectory(root_, inner_)).value();
    for (const DirectoryEntry& entry : listing->entries) {
      text += fmt::format("{}={} ", entry.name, entry.inode.block);
    }
    for (const InodeId id : {inner_, file_}) {
      const Attributes value = Run(node.GetAttributes(id)).value();
      text += fmt::format("{:o} {} {} {} {} {} ", value.mode, value.link_count, value.size,
                          value.modification_time, value.change_time,
                          Run(node.ListExtendedAttributes(root_, id)).value().size());
    }
    return text;
  }
  // Lets `first_` try to cache everything while `predicate` holds the first such command of
  // `change`, and then lets that finish.
  void CacheDuringChange(Task<Status> change, std::function<bool(const LunCommand&)> predicate) {
    bool is_held = false;
    HoldCommands([&](const LunCommand& command) {
      return predicate(command) && !std::exchange(is_held, true);
    });
    const auto result = world_.Start(process_, std::move(change));
    ASSERT_TRUE(world_.RunUntil([&] { return is_held; }, 1s));
    world_.RunFor(2ms);
    ProbeRepeatedly(first_);
    ASSERT_OK(Run(first_.Lookup(root_, file_name_)));
    ASSERT_FALSE(result->has_value());
    ReleaseCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
    ASSERT_OK(result->value());
  }
  // Leaves the marks of `first_`, but no key. A mark on the times would cause a recall of its own.
  void CacheAndExpire() {
    ListAndProbe(first_);
    ASSERT_TRUE(HasKey(first_));
    world_.RunFor(2 * kTiming.contents_idle_timeout);
    ASSERT_FALSE(HasKey(first_));
  }
  [[nodiscard]] auto MatchLeafSwap() const {
    return [this](const LunCommand& command) {
      return IsSwapOf(command, inner_.GetAddress(kRootBucketIndex));
    };
  }
  [[nodiscard]] auto MatchCommit() const {
    return [this](const LunCommand& command) { return IsCommit(command); };
  }
  void StallSecondAfterItsIntent() {
    HoldCommands([this, has_intent = false](const LunCommand& command) mutable {
      return command.initiator == "second" &&
             std::exchange(has_intent, has_intent || MatchLeafSwap()(command));
    });
  }
  int LookUpOtherName() { return RunForErrno(first_.Lookup(root_, other_name_)); }
};

TEST_P(ContentsKeysTest, QueriesNeedNoCommand) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  EXPECT_TRUE(IsServedFromMemory(first_.ListDirectory(user_, inner_)));
  EXPECT_TRUE(IsServedFromMemory(first_.Lookup(user_, file_name_)));
  EXPECT_TRUE(IsServedFromMemory(first_.Lookup(user_, other_name_)));
  EXPECT_TRUE(IsServedFromMemory(first_.ListExtendedAttributes(user_, file_)));
  first_.Release(Run(first_.Open(user_, file_, O_RDONLY)).value());
  world_.RunFor(10s);
  EXPECT_TRUE(IsServedFromMemory(first_.Open(user_, file_, O_RDONLY)));
}

TEST_P(ContentsKeysTest, CachedContentsBypassNoPermissionCheck) {
  ASSERT_OK(Run(ChangeAttributes(second_, inner_, {.mode = 0700})));
  ASSERT_OK(Run(ChangeAttributes(second_, file_, {.mode = 0600})));
  WaitUntilSettled();
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  EXPECT_EQ(RunForErrno(first_.ListDirectory(user_, inner_)), EACCES);
  EXPECT_EQ(RunForErrno(first_.Lookup(user_, file_name_)), EACCES);
  EXPECT_EQ(RunForErrno(first_.Lookup(user_, other_name_)), EACCES);
  EXPECT_EQ(RunForErrno(first_.CheckAccess(user_, inner_, R_OK)), EACCES);
  EXPECT_EQ(RunForErrno(first_.Open(user_, file_, O_RDONLY)), EACCES);
}

TEST_P(ContentsKeysTest, HolderSeesEveryChange) {
  const EntryName outside_name = {outer_, "outside"};
  const std::vector<std::function<bool(Filesystem&)>> changes = {
      [&](Filesystem& node) { return Run(AddOtherName(node)).has_value(); },
      [&](Filesystem& node) { return Run(node.Unlink(root_, file_name_)).has_value(); },
      [&](Filesystem& node) { return Run(node.Link(root_, file_, outside_name)).has_value(); },
      [&](Filesystem& node) {
        return Run(node.Rename(root_, file_name_, other_name_, RenameMode::kReplace)).has_value();
      },
      [&](Filesystem& node) {
        return Run(node.Rename(root_, file_name_, outside_name, RenameMode::kReplace)) &&
               Run(second_.Unlink(root_, outside_name));
      },
      [&](Filesystem& node) { return Run(ChangeAttributes(node, file_, {.mode = 0})).has_value(); },
      [&](Filesystem& node) { return Run(ChangeAttributes(node, file_, {.size = 1})).has_value(); },
      [&](Filesystem& node) {
        return Run(ChangeAttributes(node, inner_, {.modification_time = 5})).has_value();
      },
      [&](Filesystem& node) {
        return Run(node.SetExtendedAttribute(root_, file_, "user.a", "b", 0)).has_value();
      },
      [&](Filesystem& node) {
        const FileHandle handle = Run(node.Open(root_, file_, O_WRONLY)).value();
        return Run(Append(node, handle, "unsynced")).has_value();
      }};
  int directory_count = 0;
  for (Filesystem* const node : {&second_, &first_}) {
    for (const auto& change : changes) {
      SCOPED_TRACE(directory_count);
      std::ignore = Run(second_.Unlink(root_, outside_name));
      inner_ = MakeDirectory({outer_, std::to_string(directory_count++)});
      file_name_.directory = other_name_.directory = inner_;
      file_ = CreateFile(second_, file_name_);
      WaitUntilSettled();
      ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
      const std::string before = DescribeContents(first_);
      ASSERT_TRUE(change(*node));
      const std::string after = DescribeContents(first_);
      EXPECT_NE(after, before);
      EXPECT_EQ(after, DescribeContents(second_));
    }
  }
}

TEST_P(ContentsKeysTest, RecordsAreReadAfterTheKeyIsStored) {
  HoldCommands([this](const LunCommand& command) { return IsKeyWrite(command); });
  ListAndProbe(first_);
  ASSERT_OK(Run(AddOtherName(second_)));
  ReleaseCommands();
  world_.RunFor(50ms);
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, ChangeFindsAKeyThatPrecedesItsIntent) {
  ASSERT_NO_FATAL_FAILURE(CacheAndExpire());
  // With the current images of the leaf and the inode, the change needs only one attempt.
  ASSERT_OK(Run(second_.Lookup(user_, file_name_)));
  ASSERT_NO_FATAL_FAILURE(CacheDuringChange(AddOtherName(second_), MatchLeafSwap()));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, OwnChangePreventsAnAcquisition) {
  ASSERT_NO_FATAL_FAILURE(CacheAndExpire());
  ASSERT_NO_FATAL_FAILURE(CacheDuringChange(AddOtherName(first_), MatchLeafSwap()));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, OwnChangeEndsARunningAcquisition) {
  ASSERT_NO_FATAL_FAILURE(CacheAndExpire());
  bool has_key = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    has_key |= IsKeyWrite(command);
    plan.reply_delay = has_key && command.sector == inner_.GetAddress().sector ? 500ms : 0ms;
  });
  ListAndProbe(first_);
  ReleaseCommands();
  ASSERT_OK(Run(AddOtherName(first_)));
  world_.RunFor(1s);
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, NothingIsServedDuringAnOwnChange) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.reply_delay = IsCommit(command) ? 500ms : 0ms;
  });
  const auto change = world_.Start(process_, AddOtherName(first_));
  world_.RunFor(100ms);
  ASSERT_OK(Run(second_.Lookup(root_, other_name_)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, PendingIntentOnALeafPreventsAnAcquisition) {
  HoldCommands([this](const LunCommand& command) {
    return IsCommit(command) || IsSwapOf(command, inner_.GetAddress(kDirectoryStateIndex));
  });
  const auto change = world_.Start(process_, AddOtherName(second_));
  world_.RunFor(10ms);
  ProbeRepeatedly(first_);
  EXPECT_FALSE(HasKey(first_));
}

TEST_P(ContentsKeysTest, InodeWithAPendingIntentIsNotCached) {
  for (const InodeId id : {inner_, file_}) {
    WaitUntilSettled();
    ASSERT_NO_FATAL_FAILURE(
        CacheDuringChange(ChangeAttributes(second_, id, {.access_time = 5}), MatchCommit()));
    EXPECT_EQ(Run(first_.GetAttributes(id)).value().access_time, 5);
  }
}

TEST_P(ContentsKeysTest, DeferredIntentPreventsAnAcquisition) {
  const EntryName temporary_name = {inner_, "other.tmp"};
  ASSERT_OK(Run(first_.ListDirectory(root_, inner_)));
  CreateFile(first_, temporary_name);
  ListAndProbe(first_);
  ASSERT_OK(Run(first_.Rename(root_, temporary_name, other_name_, RenameMode::kReplace)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, OwnPublishEndsTheKey) {
  const EntryName temporary_name = {inner_, "other.tmp"};
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  CreateFile(first_, temporary_name);
  ASSERT_OK(Run(first_.Rename(root_, temporary_name, other_name_, RenameMode::kReplace)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, InodeThatWasReadBeforeAnOwnChangeIsNotCached) {
  ListAndProbe(first_);
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    plan.reply_delay = command.sector == file_.GetAddress().sector ? 500ms : 0ms;
  });
  const auto lookup = world_.Start(process_, first_.Lookup(root_, file_name_));
  world_.RunFor(2ms);
  ReleaseCommands();
  ASSERT_OK(Run(ChangeAttributes(first_, file_, {.uid = 5})));
  world_.RunFor(1s);
  EXPECT_EQ(Run(first_.GetAttributes(file_)).value().uid, 5);
}

TEST_P(ContentsKeysTest, MarkSurvivesAnAbortedIntent) {
  ListAndProbe(first_);
  ASSERT_TRUE(HasKey(first_));
  ASSERT_OK(Run(second_.Lookup(root_, file_name_)));
  StallSecondAfterItsIntent();
  const auto change = world_.Start(process_, AddOtherName(second_));
  world_.RunFor(10ms);
  SimulatedDevice third_device(lun_, process_, "third");
  Filesystem third(process_, third_device, process_, "third");
  const absl::Cleanup crash = [this] { process_.Crash(); };
  ASSERT_OK(Run(third.Mount()));
  ASSERT_OK(Run(AddOtherName(third)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, MarkSurvivesARollback) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  StallFirst();
  for (int count = 0; count < 2; ++count) {
    CallWaiter waiter = {.may_defer = true};
    EXPECT_EQ(RunForErrno(RunWithWaiter(waiter, AddOtherName(second_))), ESTALE);
  }
}

TEST_P(ContentsKeysTest, RollbackKeepsTheSharedMarkOfAnAbortedIntent) {
  ListAndProbe(second_);
  StallSecondAfterItsIntent();
  const auto change = world_.Start(process_, AddOtherName(second_));
  world_.RunFor(10ms);
  ListAndProbe(first_);
  ASSERT_TRUE(HasKey(first_));
  ReleaseCommands();
  ASSERT_TRUE(world_.RunUntil([&] { return change->has_value(); }, 1s));
  ASSERT_OK(change->value());
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, LockedOrLinkedFileIsNotCached) {
  const EntryName outside_name = {outer_, "outside"};
  ASSERT_OK(Run(second_.Link(root_, file_, outside_name)));
  // Inode::parent is the XOR over the links, so only a second one restores the cached directory.
  ASSERT_OK(Run(second_.Link(root_, file_, {outer_, "third"})));
  ListAndProbe(first_);
  const OpenedFile locked = Run(first_.Create(root_, other_name_, 0644, O_WRONLY)).value();
  ASSERT_OK(Run(first_.Lookup(root_, other_name_)));
  ASSERT_OK(Run(Append(first_, locked.handle, "data")));
  EXPECT_EQ(Run(first_.GetAttributes(locked.attributes.id)).value().size, 4);
  WaitUntilSettled();
  ASSERT_TRUE(HasKey(first_));
  ASSERT_OK(Run(first_.Lookup(root_, file_name_)));
  ASSERT_OK(Run(second_.Unlink(root_, outside_name)));
  EXPECT_EQ(Run(first_.GetAttributes(file_)).value().link_count, 2);
  ASSERT_OK(Run(second_.Unlink(root_, {outer_, "third"})));
  EXPECT_EQ(Run(first_.GetAttributes(file_)).value().link_count, 1);
}

TEST_P(ContentsKeysTest, MarkSurvivesAMerge) {
  CreateFiles(30);
  ListAndProbe(first_);
  const auto listing = Run(first_.ListDirectory(root_, inner_)).value();
  for (const DirectoryEntry& entry : listing->entries) {
    ASSERT_OK(Run(first_.Unlink(root_, {inner_, entry.name})));
  }
  world_.RunFor(1s);
  ASSERT_TRUE(HasKey(first_));
  ASSERT_TRUE(VolumeView(lun_.GetStore(), first_.GetSuperblock())
                  .ReadRecord<LeafBucket>(inner_.GetAddress(kRootBucketIndex)));
  ASSERT_OK(Run(AddOtherName(second_)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, SoleHolderChangesItsDirectoryWithoutACheck) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  CountRowReads();
  ASSERT_OK(Run(AddOtherName(first_)));
  EXPECT_EQ(row_read_count_, 0);
  EXPECT_TRUE(HasKey(first_));
  for (int index = 0; index < 200; ++index) {
    CreateFile(first_, {inner_, std::to_string(index)});
    ListAndProbe(first_);
  }
  EXPECT_TRUE(HasKey(first_));
  EXPECT_EQ(DescribeContents(first_), DescribeContents(second_));
}

TEST_P(ContentsKeysTest, SecondHolderIsRecalledByTheFirst) {
  ListAndProbe(second_);
  ListAndProbe(first_);
  ASSERT_TRUE(HasKey(first_) && HasKey(second_));
  ASSERT_OK(Run(AddOtherName(second_)));
  EXPECT_TRUE(HasKey(second_));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, AcquisitionSurvivesAPeersMarkButNotItsChange) {
  enum class PeerAction : uint8_t { kMark, kIntent, kCommit };
  for (const PeerAction action : {PeerAction::kMark, PeerAction::kIntent, PeerAction::kCommit}) {
    other_name_.directory = inner_ = MakeDirectory({inner_, "next"});
    WaitUntilSettled();
    HoldCommands([&](const LunCommand& command) {
      return command.initiator == "first" && MatchLeafSwap()(command);
    });
    ListAndProbe(first_);
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      const bool is_delayed = action == PeerAction::kIntent && command.initiator == "second";
      plan.reply_delay = is_delayed && MatchLeafSwap()(command) ? 500ms : 0ms;
    });
    if (action == PeerAction::kMark) {
      ListAndProbe(second_);
    } else {
      std::ignore = world_.Start(process_, AddOtherName(second_));
    }
    world_.RunFor(50ms);
    ReleaseCommands();
    world_.RunFor(1s);
    EXPECT_EQ(HasKey(first_), action == PeerAction::kMark);
  }
}

TEST_P(ContentsKeysTest, LateChangeOfTheTimesRecallsTheKey) {
  for (const Command::Kind kind : {Command::Kind::kRead, Command::Kind::kCompareAndWrite}) {
    ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
    ASSERT_NO_FATAL_FAILURE(CacheAndExpire());
    HoldCommands([&](const LunCommand& command) {
      return command.initiator == "second" && command.kind == kind &&
             command.sector == inner_.GetAddress(kDirectoryStateIndex).sector;
    });
    other_name_.name += "2";
    const auto change = world_.Start(process_, AddOtherName(second_));
    world_.RunFor(100ms);
    ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
    const int64_t old_time = Run(first_.GetAttributes(inner_)).value().modification_time;
    ReleaseCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return change->has_value(); }, 1s));
    EXPECT_GT(Run(first_.GetAttributes(inner_)).value().modification_time, old_time);
    WaitUntilSettled();
  }
}

TEST_P(ContentsKeysTest, MarkedTimesAreCachedAgainWithoutAWrite) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  ASSERT_NO_FATAL_FAILURE(CacheAndExpire());
  const SectorNumber sector = inner_.GetAddress(kDirectoryStateIndex).sector;
  const Sector image = lun_.GetStore().ReadSector(sector);
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  EXPECT_EQ(lun_.GetStore().ReadSector(sector), image);
}

// Removes the leaf's mark, whose recall would otherwise hide a missing one for the times.
TEST_P(ContentsKeysTest, MarkOfTheTimesAloneRecallsTheKey) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  const int64_t old_time = Run(first_.GetAttributes(inner_)).value().modification_time;
  const Superblock& superblock = first_.GetSuperblock();
  const SectorNumber sector = inner_.GetAddress(kRootBucketIndex).sector;
  RecordImage leaf = VolumeView(lun_.GetStore(), superblock).ReadImage(sector).value();
  leaf.cache_mark = CacheMark::kNone;
  lun_.GetStore().Write(sector, EncodeRecord(leaf, superblock.volume_key, sector));
  ASSERT_OK(Run(AddOtherName(second_)));
  EXPECT_GT(Run(first_.GetAttributes(inner_)).value().modification_time, old_time);
}

TEST_P(ContentsKeysTest, StalledHolderDefersACreateForOneReadLease) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  StallFirst();
  const Instant start_time = world_.Now();
  CallWaiter waiter = {.may_defer = true};
  ASSERT_EQ(RunForErrno(RunWithWaiter(waiter, AddOtherName(second_))), ESTALE);
  ASSERT_OK(Run(waiter.deferred_wait()));
  ASSERT_OK(Run(AddOtherName(second_)));
  EXPECT_LT(world_.Now() - start_time,
            kTiming.read_lease_wait_time + kTiming.heartbeat_interval * 5 / 4);
  const auto lookup = world_.Start(process_, first_.Lookup(root_, other_name_));
  world_.RunFor(10ms);
  EXPECT_FALSE(lookup->has_value());
}

TEST_P(ContentsKeysTest, KeyDoesNotSurviveAGapInTheReadLease) {
  // The phase varies, because the holder also drops such keys once per heartbeat interval.
  for (Duration phase{}; phase < kTiming.heartbeat_interval; phase += 300ms) {
    world_.RunFor(phase);
    ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
    StallFirst();
    ASSERT_TRUE(world_.RunUntil([&] { return !first_.GetReadLeaseHolder(); }, kLeasePeriod));
    ReleaseCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return first_.GetReadLeaseHolder().has_value(); }, 2s));
    EXPECT_FALSE(HasKey(first_));
    WaitUntilSettled();
  }
}

TEST_P(ContentsKeysTest, OldSlotTableDoesNotProveThatAHolderIsSilent) {
  ASSERT_NO_FATAL_FAILURE(CacheContents(first_));
  HoldCommands([](const LunCommand& command) {
    return command.initiator == "second" && command.priority == Priority::kHeartbeat;
  });
  world_.RunFor(kTiming.read_lease_wait_time + 1s);
  ASSERT_OK(Run(AddOtherName(second_)));
  EXPECT_EQ(LookUpOtherName(), 0);
}

TEST_P(ContentsKeysTest, FalsePositiveInTheKeyTableOnlyDelaysAChange) {
  InodeId colliding = inner_;
  colliding.allocation_id += uint64_t{Key{inner_, KeyKind::kContents}.GetFingerprint() -
                                      Key{inner_, KeyKind::kPath}.GetFingerprint()}
                             << 32;
  const PathKey path_key = Run(first_.AcquirePathKey(colliding)).value();
  const Instant start_time = world_.Now();
  ASSERT_OK(Run(ChangeAttributes(second_, file_, {.mode = 0})));
  EXPECT_LT(world_.Now() - start_time, 300ms);
}

TEST_P(ContentsKeysTest, OnlyTheFirstPublishIntoAMarkedLeafLooksForHolders) {
  ListAndProbe(first_);
  world_.RunFor(2 * kTiming.contents_idle_timeout);
  CountRowReads();
  const EntryName source = {inner_, "other.tmp"};
  for (int count = 0; count < 20; ++count) {
    std::ignore = Run(second_.Lookup(root_, source));
    CreateFile(second_, source);
    std::ignore = Run(second_.Lookup(root_, source));
    std::ignore = Run(second_.Lookup(root_, other_name_));
    ASSERT_OK(Run(second_.Rename(root_, source, other_name_, RenameMode::kReplace)));
  }
  EXPECT_EQ(row_read_count_, 1);
}

TEST_P(ContentsKeysTest, DirectoryThatAPeerChangesGetsNoKey) {
  ASSERT_OK(Run(AddOtherName(second_)));
  ListAndProbe(first_);
  EXPECT_FALSE(HasKey(first_));
}

TEST_P(ContentsKeysTest, LeastRecentlyUsedKeyEndsAtTheLimit) {
  std::vector<InodeId> directories;
  for (size_t index = 0; index <= kMaxContentsKeyCount; ++index) {
    directories.push_back(MakeDirectory({outer_, std::to_string(index)}));
  }
  WaitUntilSettled();
  for (const InodeId directory : directories) {
    inner_ = directory;
    ListAndProbe(first_);
  }
  for (const InodeId directory : directories) {
    inner_ = directory;
    EXPECT_EQ(HasKey(first_), directory != directories.front());
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, ContentsKeysTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
