// Deferred intents: the commands that they save or waste, and the races that their rules decide.
// The history check at the end of each test verifies every result.
#include "format/deferred_intents.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

// The root directory's leaf and its mirror.
constexpr int kRootLeafCopyCount = 2;

// Node 0 owns the intents, and node 1 is its peer.
class DeferredIntentTest : public FencingModeTest {
 protected:
  using Predicate = std::function<bool(const LunCommand&)>;
  using Call = std::shared_ptr<std::optional<const Operation*>>;

  explicit DeferredIntentTest(const SimulatedClusterOptions& options = GetOptions(2))
      : cluster(1, options) {}

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    cluster.GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kCompareAndWrite) {
        ++swap_counts[static_cast<RecordType>(command.data[kSectorSize - kRecordCapacity])];
      }
      read_counts[command.sector] += command.kind == Command::Kind::kRead ? 1 : 0;
      if (is_intercepted_ && is_intercepted_(command)) {
        is_intercepted_ = nullptr;
        plan = plan_;
      }
    };
  }
  void TearDown() override { ASSERT_OK(RunFinalCheck(cluster)); }

  EntryName MakeEntry(std::string name) { return {cluster.GetRoot(), std::move(name)}; }
  int Sync(const Operation& opener) {
    return cluster.Run(0, {.type = kSync, .opener = &opener}).error;
  }
  int Rename(const EntryName& source, const EntryName& destination) {
    return cluster.Run(0, {.type = kRename, .entry = source, .target = destination}).error;
  }
  InodeId WriteFile(const EntryName& entry) {
    const Operation& opener = CreateFile(cluster, 0, entry, 5000);
    EXPECT_EQ(Sync(opener), 0);
    return CloseFile(cluster, opener);
  }
  InodeId LookUp(size_t node_index, const EntryName& entry) {
    return cluster.Run(node_index, {.type = kLookup, .entry = entry}).attributes.id;
  }
  Attributes GetAttributesOnPeer(InodeId id) {
    return cluster.Run(1, {.type = kGetAttributes, .inode = id}).attributes;
  }
  // Waits until unused intents have been removed, and has the journal store their pruning.
  void ExpireIntents() {
    world.RunFor(4s);
    cluster.Run(0, {.type = kChangeMode, .inode = cluster.GetRoot(), .mode = 0777});
  }

  Call StartCall(size_t node_index, Operation request) {
    return world.Start(*cluster.GetNode(node_index).process,
                       cluster.Execute(node_index, std::move(request)));
  }
  // Runs `request` until it sends a command that matches `predicate`, which gets `plan`.
  Call InterceptCall(size_t node_index, Operation request, Predicate predicate,
                     CommandPlan plan = {.is_held = true}) {
    cluster.RecordFault(4 * cluster.GetLeasePeriod());
    const SimulatedProcess* const process = cluster.GetNode(node_index).process;
    is_intercepted_ = [=](const LunCommand& command) {
      return command.process == process && predicate(command);
    };
    plan_ = plan;
    Call call = StartCall(node_index, std::move(request));
    CHECK(world.RunUntil([&] { return !is_intercepted_; }, 1s));
    return call;
  }
  const Operation& FinishCall(const Call& call) {
    cluster.GetLun().ReleaseHeldCommands();
    CHECK(world.RunUntil([&] { return call->has_value(); }, 60s));
    return ***call;
  }
  Predicate MatchJournal(Command::Kind kind) {
    const Superblock& superblock = cluster.GetSuperblock();
    return [&superblock, kind](const LunCommand& command) {
      return command.kind == kind &&
             command.sector - superblock.GetJournalTableSector() < superblock.journal_capacity / 2;
    };
  }
  static Predicate MatchBody(InodeId id, size_t index = kDeferredBodyIndex) {
    return [=](const LunCommand& command) { return command.sector == id.GetAddress(index).sector; };
  }

  SimulatedCluster cluster;
  World& world = cluster.GetWorld();
  const VolumeView view{cluster.GetLun().GetStore(), cluster.GetSuperblock()};
  const EntryName temporary = MakeEntry("tile.png.tmp");
  const EntryName target = MakeEntry("tile.png");
  const SectorNumber leaf_sector = cluster.GetRoot().GetAddress(kRootBucketIndex).sector;
  const Operation rename = {.type = kRename, .entry = temporary, .target = target};
  std::map<RecordType, int> swap_counts;
  std::map<SectorNumber, int> read_counts;

 private:
  Predicate is_intercepted_;
  CommandPlan plan_;
};

TEST_P(DeferredIntentTest, PublishSwapsOneLeafAndNoInode) {
  const InodeId id = WriteFile(temporary);
  const int64_t sync_time = view.ReadRecord<Inode>(id.GetAddress()).value().change_time;
  ASSERT_EQ(Rename(temporary, target), 0);
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(swap_counts[RecordType::kInode], 0);
  EXPECT_EQ(LookUp(1, target), id);
  EXPECT_EQ(LookUp(1, temporary), InodeId());
  EXPECT_GT(GetAttributesOnPeer(id).change_time, sync_time);
  EXPECT_EQ(GetAttributesOnPeer(id).size, 5000);
}

TEST_P(DeferredIntentTest, ChangeOfModeAfterTheSyncKeepsTheEntrysIntent) {
  const InodeId id = WriteFile(temporary);
  ASSERT_EQ(cluster.Run(0, {.type = kChangeMode, .inode = id, .mode = 0604}).error, 0);
  ASSERT_EQ(Rename(temporary, target), 0);
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(swap_counts[RecordType::kInode], 1);
  EXPECT_EQ(LookUp(1, target), id);
  EXPECT_EQ(GetAttributesOnPeer(id).mode, S_IFREG | 0604);
}

TEST_P(DeferredIntentTest, ReplacementAlsoSwapsOnlyTheReplacedInode) {
  WriteFile(target);
  swap_counts.clear();
  const InodeId id = WriteFile(temporary);
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(swap_counts[RecordType::kInode], 1);
  EXPECT_EQ(LookUp(1, target), id);
}

// Bug 1741.
TEST_P(DeferredIntentTest, ReplacementOfAFileWithAnotherLinkSwapsTheLeaf) {
  const InodeId replaced = WriteFile(target);
  ASSERT_EQ(cluster.Run(0, {.type = kLink, .entry = MakeEntry("link"), .inode = replaced}).error,
            0);
  const InodeId id = WriteFile(temporary);
  swap_counts.clear();
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(LookUp(1, target), id);
}

TEST_P(DeferredIntentTest, RenameFromAStagingDirectorySwapsOnlyTheTargetsLeaf) {
  const InodeId staging = MakeDirectory(cluster, 0, MakeEntry("staging"));
  for (const std::string name : {"first", "second"}) {
    WriteFile({staging, name});
    swap_counts.clear();
    ASSERT_EQ(Rename({staging, name}, MakeEntry(name)), 0);
  }
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(cluster.Run(1, {.type = kRemoveDirectory, .entry = MakeEntry("staging")}).error, 0);
}

TEST_P(DeferredIntentTest, ChangeOfModeKeepsTheInodesIntent) {
  const Operation& opener = CreateFile(cluster, 0, temporary, 5000);
  ASSERT_EQ(cluster.Run(0, {.type = kChangeMode, .inode = opener.inode, .mode = 0604}).error, 0);
  ASSERT_EQ(Sync(opener), 0);
  ASSERT_EQ(Rename(temporary, target), 0);
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kInode], 1);
  EXPECT_EQ(GetAttributesOnPeer(opener.inode).mode, S_IFREG | 0604);
}

TEST_P(DeferredIntentTest, ChangeOfModeDuringTheSyncIsNotLost) {
  const Operation& opener = CreateFile(cluster, 0, temporary, 5000);
  const Call sync = InterceptCall(0, {.type = kSync, .opener = &opener}, MatchBody(opener.inode));
  const Call change = StartCall(0, {.type = kChangeMode, .inode = opener.inode, .mode = 0604});
  world.RunFor(50ms);
  EXPECT_EQ(FinishCall(sync).error, 0);
  EXPECT_EQ(FinishCall(change).error, 0);
  EXPECT_EQ(GetAttributesOnPeer(opener.inode).mode, S_IFREG | 0604);
}

TEST_P(DeferredIntentTest, SyncDuringAChangeOfModeDoesNotUndoIt) {
  const Operation& opener = CreateFile(cluster, 0, temporary, 5000);
  const Call change = InterceptCall(0, {.type = kChangeMode, .inode = opener.inode, .mode = 0604},
                                    [&](const LunCommand& command) {
                                      return command.sector == opener.inode.GetAddress().sector;
                                    });
  const Call sync = StartCall(0, {.type = kSync, .opener = &opener});
  world.RunFor(50ms);
  EXPECT_EQ(FinishCall(sync).error, 0);
  EXPECT_EQ(FinishCall(change).error, 0);
  EXPECT_EQ(GetAttributesOnPeer(opener.inode).mode, S_IFREG | 0604);
}

TEST_P(DeferredIntentTest, NodeThatNeverRenamesWastesNoSwap) {
  for (int index = 0; index < 10; ++index) {
    WriteFile(MakeEntry(std::to_string(index)));
  }
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], 10 * kRootLeafCopyCount);
  EXPECT_EQ(swap_counts[RecordType::kInode], 0);
}

TEST_P(DeferredIntentTest, MoreFilesThanTheJournalListsArePublished) {
  std::vector<const Operation*> openers(60);
  for (size_t index = 0; index < openers.size(); ++index) {
    openers[index] = &CreateFile(cluster, 0, MakeEntry(fmt::format("{}.png.tmp", index)), 100);
  }
  for (const Operation* opener : openers) {
    const EntryName stem = MakeEntry(std::string(GetStem(opener->entry.name)));
    ASSERT_EQ(Rename(opener->entry, stem), 0);
    EXPECT_EQ(LookUp(1, stem), opener->inode);
  }
}

TEST_P(DeferredIntentTest, PeersChangeOfTheStemSurvives) {
  WriteFile(temporary);
  MakeDirectory(cluster, 1, target);
  EXPECT_EQ(Rename(temporary, target), EISDIR);
}

TEST_P(DeferredIntentTest, PeersChangeOfTheInodeSurvives) {
  const Operation& opener = CreateFile(cluster, 0, temporary, 5000);
  ASSERT_EQ(cluster.Run(1, {.type = kChangeMode, .inode = opener.inode, .mode = 0604}).error, 0);
  ASSERT_EQ(Sync(opener), 0);
  EXPECT_EQ(GetAttributesOnPeer(opener.inode).mode, S_IFREG | 0604);
  EXPECT_EQ(GetAttributesOnPeer(opener.inode).size, 5000);
}

TEST_P(DeferredIntentTest, RenameToAnotherNameDoesNotCreateTheStem) {
  const InodeId directory = MakeDirectory(cluster, 0, MakeEntry("directory"));
  WriteFile(temporary);
  ASSERT_EQ(Rename(temporary, {directory, "other"}), 0);
  EXPECT_EQ(LookUp(1, target), InodeId());
}

TEST_P(DeferredIntentTest, ExpiredIntentIsRemovedFromTheLeafThatASplitMovedItTo) {
  const InodeId id = WriteFile(temporary);
  for (size_t index = 0; index < 6; ++index) {
    MakeDirectory(cluster, 1, MakeEntry(MakeLongName(index)));
  }
  ExpireIntents();
  EXPECT_EQ(LookUp(1, temporary), id);
}

TEST_P(DeferredIntentTest, RenameSurvivesASplit) {
  const InodeId id = WriteFile(temporary);
  for (size_t index = 0; index < 6; ++index) {
    MakeDirectory(cluster, 1, MakeEntry(MakeLongName(index)));
  }
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(LookUp(1, target), id);
}

TEST_P(DeferredIntentTest, RenameSurvivesASplitOfNamesWithOneStem) {
  // Only three such names fit in one leaf.
  const std::string stem(110, 'x');
  const InodeId id = WriteFile(MakeEntry(stem + ".tmp"));
  for (int index = 0; index < 6; ++index) {
    MakeDirectory(cluster, 1, MakeEntry(fmt::format("{}.tmp{}", stem, index)));
  }
  ASSERT_EQ(Rename(MakeEntry(stem + ".tmp"), MakeEntry(stem)), 0);
  EXPECT_EQ(LookUp(1, MakeEntry(stem)), id);
}

TEST_P(DeferredIntentTest, PeerMergesBucketsThatACommittedRemovalHasEmptied) {
  // A rename to another name than the stem makes the next intents removals.
  WriteFile(temporary);
  ASSERT_EQ(Rename(temporary, MakeEntry("other")), 0);
  // The first name is in the leaf of `last`, and the second one in a sibling.
  for (const std::string name : {"last.png.tmp", "sibling.png.tmp"}) {
    const InodeId directory = MakeDirectory(cluster, 1, MakeEntry(name));
    const RecordAddress root = directory.GetAddress(kRootBucketIndex);
    const EntryName last = {directory, "last.png"};
    MakeDirectory(cluster, 1, last);
    for (const OperationType type : {kMakeDirectory, kRemoveDirectory}) {
      for (const size_t index : {0, 1}) {
        ASSERT_EQ(cluster.Run(1, {.type = type, .entry = {directory, MakeLongName(index)}}).error,
                  0);
      }
    }
    WriteFile({directory, name});
    // The peer caches a journal in which the intent is pending.
    LookUp(1, last);
    cluster.Run(0, {.type = kChangeMode, .inode = cluster.GetRoot(), .mode = 0777});
    GetAttributesOnPeer(cluster.GetRoot());
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {directory, name}}).error, 0);
    world.RunFor(50ms);
    ASSERT_TRUE(view.ReadRecord<InteriorBucket>(root));

    ASSERT_EQ(cluster.Run(1, {.type = kRemoveDirectory, .entry = last}).error, 0);
    world.RunFor(50ms);
    EXPECT_TRUE(view.ReadRecord<LeafBucket>(root)) << name;
  }
}

TEST_P(DeferredIntentTest, LookupAndListingAbortACommitInFlight) {
  for (const Operation& query : {Operation{.type = kLookup, .entry = target},
                                 Operation{.type = kList, .inode = cluster.GetRoot()}}) {
    ASSERT_OK(cluster.MountAll());
    const InodeId id = WriteFile(temporary);
    InterceptCall(0, rename, MatchJournal(Command::Kind::kCompareAndWrite));
    cluster.CrashNode(0);
    cluster.Run(1, query);
    cluster.GetLun().ReleaseHeldCommands();
    world.RunFor(50ms);
    EXPECT_EQ(view.FindEntry(temporary), id);
    cluster.Run(1, {.type = kUnlink, .entry = temporary});
  }
}

TEST_P(DeferredIntentTest, LookupIsNotMisledByAPrunedIntent) {
  WriteFile(temporary);
  // The peer learns that the create has committed.
  LookUp(1, MakeEntry("other"));
  const Call lookup =
      InterceptCall(1, {.type = kLookup, .entry = target}, MatchJournal(Command::Kind::kRead));
  ExpireIntents();
  EXPECT_EQ(FinishCall(lookup).error, ENOENT);
}

TEST_P(DeferredIntentTest, ListingDoesNotCombineAnOldLeafWithALaterRename) {
  WriteFile(temporary);
  LookUp(1, MakeEntry("other"));
  const Call listing = InterceptCall(1, {.type = kList, .inode = cluster.GetRoot()},
                                     MatchJournal(Command::Kind::kRead));
  WriteFile(MakeEntry("other"));
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(FinishCall(listing).listing.entries.size(), 2);
}

TEST_P(DeferredIntentTest, ReaderRereadsABodyThatItFetchedBeforeTheSync) {
  const Operation& opener = CreateFile(cluster, 0, target, 5000);
  const Call query = InterceptCall(1, {.type = kGetAttributes, .inode = opener.inode},
                                   MatchJournal(Command::Kind::kRead));
  ASSERT_EQ(Sync(opener), 0);
  EXPECT_EQ(FinishCall(query).attributes.size, 5000);
}

TEST_P(DeferredIntentTest, SyncSucceedsIfTheBodyIsRefused) {
  const Operation& opener = CreateFile(cluster, 0, target, 5000);
  const Call query = InterceptCall(1, {.type = kGetAttributes, .inode = opener.inode},
                                   MatchJournal(Command::Kind::kRead));
  const Call sync = InterceptCall(0, {.type = kSync, .opener = &opener}, MatchBody(opener.inode),
                                  {.is_refused = true});
  ExpireIntents();
  EXPECT_EQ(FinishCall(sync).error, 0);
  EXPECT_EQ(FinishCall(query).attributes.size, 5000);
}

TEST_P(DeferredIntentTest, BlockIsNotFreedWhileItsBodyIsInFlight) {
  const Operation& opener = CreateFile(cluster, 0, target, 5000);
  InterceptCall(0, {.type = kSync, .opener = &opener}, MatchBody(opener.inode));
  cluster.CrashNode(0);
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = target}).error, 0);
  world.RunFor(2 * cluster.GetLeasePeriod());
  const bool has_reservations = GetParam();
  EXPECT_EQ(cluster.IsReclaimed(opener.inode), has_reservations);
  cluster.GetLun().ReleaseHeldCommands();
  world.RunFor(50ms);
}

TEST_P(DeferredIntentTest, UnansweredBodyIsDrainedBeforeItsBlockIsFreed) {
  const Operation& opener = CreateFile(cluster, 0, target, 5000);
  const Call sync = InterceptCall(0, {.type = kSync, .opener = &opener}, MatchBody(opener.inode),
                                  {.is_held = true, .is_abandoned_early = true});
  world.RunFor(1s);
  CloseFile(cluster, opener);
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = target}).error, 0);
  world.RunFor(cluster.GetLeasePeriod());
  EXPECT_TRUE(cluster.IsReclaimed(opener.inode));
  EXPECT_EQ(FinishCall(sync).error, 0);
  world.RunFor(50ms);
}

class FreedInodeIntentTest : public DeferredIntentTest {
 protected:
  void ExpectPrunedIntent(bool is_block_reused) {
    const Operation& opener = CreateFile(cluster, 0, target, 5000);
    const RecordAddress address = opener.inode.GetAddress();
    const Incarnation creator = view.ReadRecord<Inode>(address).value().creator;
    GetAttributesOnPeer(opener.inode);
    CloseFile(cluster, opener);
    ASSERT_TRUE(view.ReadRecord<Inode>(address).value().has_aborted_intent);
    const Predicate is_removal = [&](const LunCommand& command) {
      return command.kind == Command::Kind::kCompareAndWrite && command.sector == address.sector;
    };
    InterceptCall(0, {.type = kLookup, .entry = target}, is_removal,
                  {.reply_delay = 10s, .is_reply_lost = true});
    world.RunFor(50ms);
    ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = target}).error, 0);
    world.RunFor(9s);
    ASSERT_TRUE(cluster.IsReclaimed(opener.inode));
    if (is_block_reused) {
      cluster.GetLun().GetStore().Write(address.sector, Sector());
    }
    ExpireIntents();
    const RecordAddress journal_address = cluster.GetSuperblock().GetJournalAddress(creator);
    EXPECT_THAT(view.ReadRecord<Journal>(journal_address).value().uncommitted_offsets,
                testing::IsEmpty());
  }
};

TEST_P(FreedInodeIntentTest, IntentIsPrunedIfItsInodeIsFreedDuringTheRemoval) {
  ExpectPrunedIntent(/*is_block_reused=*/false);
}

TEST_P(FreedInodeIntentTest, IntentIsPrunedIfItsBlockIsReusedDuringTheRemoval) {
  ExpectPrunedIntent(/*is_block_reused=*/true);
}

INSTANTIATE_TEST_SUITE_P(Fencing, FreedInodeIntentTest, testing::Bool(), GetFencingModeName);

TEST_P(DeferredIntentTest, RenameDoesNotReadTheInodeOfASyncedFile) {
  const InodeId id = WriteFile(temporary);
  read_counts.clear();
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(read_counts[id.GetAddress().sector], 0);
}

TEST_P(DeferredIntentTest, RenameSyncsTheWritesOfAPeerThatHasNotLookedTheFileUp) {
  // The abort of a second body's intent would include the entry's, which is older.
  const Operation& creator = CreateFile(cluster, 0, temporary, 5000);
  GetAttributesOnPeer(creator.inode);
  const InodeId id = CloseFile(cluster, creator);
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = id, .flags = O_RDWR});
  ASSERT_EQ(cluster.Run(1, {.type = kWrite, .opener = &opener, .size = 6000}).error, 0);
  ASSERT_EQ(Rename(temporary, target), 0);
  // The rename finds the peer's lock in the inode, and still uses the entry's intent.
  EXPECT_EQ(swap_counts[RecordType::kLeafBucket], kRootLeafCopyCount);
  EXPECT_EQ(view.ReadRecord<Inode>(id.GetAddress()).value().size, 5000 + 6000);
}

TEST_P(DeferredIntentTest, RenameSyncsTheWritesOfAPeerThatHasAbortedTheSecondIntent) {
  const InodeId id = WriteFile(temporary);
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = id, .flags = O_RDWR});
  ASSERT_EQ(cluster.Run(1, {.type = kWrite, .opener = &opener, .size = 6000}).error, 0);
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(view.FindEntry(target), id);
  EXPECT_EQ(view.ReadRecord<Inode>(id.GetAddress()).value().size, 5000 + 6000);
}

TEST_P(DeferredIntentTest, RenameSyncsLocalWritesAfterALateReplyHasCachedTheOldInode) {
  const InodeId id = WriteFile(temporary);
  const Operation& opener = cluster.Run(0, {.type = kOpen, .inode = id, .flags = O_RDWR});
  const Call lookup = InterceptCall(
      0, {.type = kLookup, .entry = temporary},
      [&](const LunCommand& command) { return command.sector == id.GetAddress().sector; },
      {.reply_delay = 50ms});
  world.RunFor(1ms);
  ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 6000}).error, 0);
  FinishCall(lookup);
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(view.ReadRecord<Inode>(id.GetAddress()).value().size, 5000 + 6000);
}

TEST_P(DeferredIntentTest, LookupWithoutAReadLeaseReadsTheLeaf) {
  WriteFile(temporary);
  read_counts.clear();
  EXPECT_EQ(LookUp(0, target), InodeId());
  EXPECT_EQ(read_counts[leaf_sector], 1);
}

INSTANTIATE_TEST_SUITE_P(Fencing, DeferredIntentTest, testing::Bool(), GetFencingModeName);

// Rule D15. Node 0 has synced `temporary`, whose inode then has its second intent.
class SecondBodyTest : public DeferredIntentTest {
 protected:
  void SetUp() override {
    DeferredIntentTest::SetUp();
    directory = MakeDirectory(cluster, 0, MakeEntry("directory"));
    id = WriteFile(temporary);
    swap_counts.clear();
  }

  Predicate MatchSecondBody() const { return MatchBody(id, kSecondDeferredBodyIndex); }
  Inode ReadInode() const { return view.ReadRecord<Inode>(id.GetAddress()).value(); }

  InodeId directory;
  InodeId id;
};

TEST_P(SecondBodyTest, RenameReadsTheTimesBesideTheBodysWrite) {
  read_counts.clear();
  const Call call = InterceptCall(0, rename, MatchSecondBody());
  world.RunFor(5ms);
  EXPECT_GE(read_counts[cluster.GetRoot().GetAddress(kDirectoryStateIndex).sector], 1);
  EXPECT_EQ(FinishCall(call).error, 0);
}

TEST_P(SecondBodyTest, RenameWithAnOrdinaryIntentReadsTheTimesAfterIt) {
  // Its times are now recent and unobserved.
  MakeDirectory(cluster, 0, {directory, "sibling"});
  const Call call =
      InterceptCall(0, {.type = kRename, .entry = temporary, .target = {directory, "other"}},
                    [&](const LunCommand& command) {
                      return command.kind == Command::Kind::kCompareAndWrite &&
                             command.sector == directory.GetAddress(kRootBucketIndex).sector;
                    });
  world.RunFor(5ms);
  const int64_t old_time = GetAttributesOnPeer(directory).modification_time;
  EXPECT_EQ(cluster.Run(1, {.type = kList, .inode = directory}).listing.entries.size(), 1);
  EXPECT_EQ(FinishCall(call).error, 0);
  EXPECT_GT(GetAttributesOnPeer(directory).modification_time, old_time);
}

TEST_P(SecondBodyTest, UnlinkSwapsNoInode) {
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = temporary}).error, 0);
  EXPECT_EQ(swap_counts[RecordType::kInode], 0);
  world.RunFor(cluster.GetLeasePeriod());
}

TEST_P(SecondBodyTest, MiscompareOfTheTargetsLeafKeepsTheIntent) {
  LookUp(0, {directory, "other"});
  MakeDirectory(cluster, 1, {directory, "sibling"});
  ASSERT_EQ(Rename(temporary, {directory, "other"}), 0);
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kInode], 0);
  EXPECT_EQ(LookUp(1, {directory, "other"}), id);
}

TEST_P(SecondBodyTest, UnusedIntentIsRemoved) {
  world.RunFor(4s);
  EXPECT_EQ(swap_counts[RecordType::kInode], 1);
  EXPECT_FALSE(ReadInode().has_aborted_intent);
  EXPECT_EQ(GetAttributesOnPeer(id).size, 5000);
}

TEST_P(SecondBodyTest, PeersChangeOfTheModeSurvives) {
  ASSERT_EQ(cluster.Run(1, {.type = kChangeMode, .inode = id, .mode = 0604}).error, 0);
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(GetAttributesOnPeer(id).mode, S_IFREG | 0604);
}

TEST_P(SecondBodyTest, ChangeOfModeDuringTheRenameIsNotLost) {
  const Call call = InterceptCall(0, rename, MatchSecondBody());
  const Call change = StartCall(0, {.type = kChangeMode, .inode = id, .mode = 0604});
  world.RunFor(50ms);
  EXPECT_EQ(FinishCall(call).error, 0);
  EXPECT_EQ(FinishCall(change).error, 0);
  EXPECT_EQ(GetAttributesOnPeer(id).mode, S_IFREG | 0604);
}

TEST_P(SecondBodyTest, ChangeOfModeSurvivesALateReplyThatCachesTheOldInode) {
  const Call lookup = InterceptCall(0, {.type = kLookup, .entry = temporary},
                                    MatchBody(id, /*index=*/0), {.reply_delay = 50ms});
  world.RunFor(1ms);
  ASSERT_EQ(cluster.Run(0, {.type = kChangeMode, .inode = id, .mode = 0604}).error, 0);
  FinishCall(lookup);
  ASSERT_EQ(Rename(temporary, target), 0);
  EXPECT_EQ(GetAttributesOnPeer(id).mode, S_IFREG | 0604);
}

TEST_P(SecondBodyTest, QueryAbortsACommitInFlight) {
  InterceptCall(0, rename, MatchJournal(Command::Kind::kCompareAndWrite));
  cluster.CrashNode(0);
  const int64_t change_time = GetAttributesOnPeer(id).change_time;
  cluster.GetLun().ReleaseHeldCommands();
  world.RunFor(50ms);
  EXPECT_EQ(ReadInode().change_time, change_time);
  EXPECT_EQ(view.FindEntry(temporary), id);
}

TEST_P(SecondBodyTest, QueryNeedsNoAbortOnAFullThinPool) {
  const Call query = InterceptCall(1, {.type = kGetAttributes, .inode = id},
                                   MatchJournal(Command::Kind::kCompareAndWrite),
                                   {.is_refused = true, .refusal_status = IoStatus::kNoSpace});
  EXPECT_EQ(FinishCall(query).attributes.size, 5000);
}

TEST_P(SecondBodyTest, QueryDoesNotIgnoreACommitInFlightOnAFullThinPool) {
  const Call call = InterceptCall(0, rename, MatchJournal(Command::Kind::kCompareAndWrite));
  const Call query = InterceptCall(1, {.type = kGetAttributes, .inode = id},
                                   MatchJournal(Command::Kind::kCompareAndWrite),
                                   {.is_refused = true, .refusal_status = IoStatus::kNoSpace});
  world.RunFor(50ms);
  EXPECT_EQ(FinishCall(query).error, ENOSPC);
  EXPECT_EQ(FinishCall(call).error, 0);
}

TEST_P(SecondBodyTest, RollbackRemovesTheIntentOfAWrittenBody) {
  const Call call =
      InterceptCall(0, rename, MatchJournal(Command::Kind::kCompareAndWrite), {.is_refused = true});
  ASSERT_TRUE(world.RunUntil([&] { return swap_counts[RecordType::kInode] > 0; }, 5ms));
  FinishCall(call);
}

TEST_P(SecondBodyTest, BlockIsNotFreedWhileTheBodyIsInFlight) {
  InterceptCall(0, rename, MatchSecondBody());
  cluster.CrashNode(0);
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = temporary}).error, 0);
  world.RunFor(2 * cluster.GetLeasePeriod());
  const bool has_reservations = GetParam();
  EXPECT_EQ(view.ReadRecord<Tombstone>(id.GetAddress()).has_value(), has_reservations);
  cluster.GetLun().ReleaseHeldCommands();
  world.RunFor(50ms);
}

INSTANTIATE_TEST_SUITE_P(Fencing, SecondBodyTest, testing::Bool(), GetFencingModeName);

class IntentLeaseTest : public DeferredIntentTest {
 protected:
  IntentLeaseTest() : DeferredIntentTest(GetLeaseOptions()) {}

  void SetUp() override {
    DeferredIntentTest::SetUp();
    // The first heartbeat starts the read lease.
    world.RunFor(2s);
  }

  static SimulatedClusterOptions GetLeaseOptions() {
    SimulatedClusterOptions options = GetOptions(2);
    options.uses_read_leases = true;
    return options;
  }

  Duration MeasureOnPeer(Operation request) {
    const Instant start_time = world.Now();
    EXPECT_EQ(cluster.Run(1, std::move(request)).error, 0);
    return world.Now() - start_time;
  }

  const Duration lease_duration = Timing{cluster.GetLeasePeriod()}.intent_lease_duration;
};

TEST_P(IntentLeaseTest, LookupsOfARenameDoNotReadTheLeaf) {
  const InodeId id = WriteFile(temporary);
  read_counts.clear();
  EXPECT_EQ(LookUp(0, temporary), id);
  EXPECT_EQ(LookUp(0, target), InodeId());
  EXPECT_EQ(read_counts[leaf_sector], 0);
}

TEST_P(IntentLeaseTest, LookupSeesAPeersChangeOfEitherName) {
  WriteFile(temporary);
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = temporary}).error, 0);
  EXPECT_EQ(LookUp(0, temporary), InodeId());
  WriteFile(temporary);
  const InodeId directory = MakeDirectory(cluster, 1, target);
  EXPECT_EQ(LookUp(0, target), directory);
}

TEST_P(IntentLeaseTest, LateReplyToACommitStartsNoLease) {
  const Operation& opener = CreateFile(cluster, 0, temporary, 5000);
  const Call sync =
      InterceptCall(0, {.type = kSync, .opener = &opener},
                    MatchJournal(Command::Kind::kCompareAndWrite), {.reply_delay = 500ms});
  const InodeId directory = MakeDirectory(cluster, 1, target);
  ASSERT_EQ(FinishCall(sync).error, 0);
  EXPECT_EQ(LookUp(0, target), directory);
}

TEST_P(IntentLeaseTest, PeersQueriesAndChangesOfOtherNamesDoNotWait) {
  MakeDirectory(cluster, 1, MakeEntry("first"));
  WriteFile(temporary);
  EXPECT_LT(MeasureOnPeer({.type = kLookup, .entry = temporary}), lease_duration / 2);
  EXPECT_LT(MeasureOnPeer({.type = kList, .inode = cluster.GetRoot()}), lease_duration / 2);
  EXPECT_LT(MeasureOnPeer({.type = kMakeDirectory, .entry = MakeEntry("other")}),
            lease_duration / 2);
}

TEST_P(IntentLeaseTest, ReplacementHasNoLease) {
  WriteFile(target);
  WriteFile(temporary);
  EXPECT_LT(MeasureOnPeer({.type = kUnlink, .entry = target}), lease_duration / 2);
  EXPECT_EQ(LookUp(0, target), InodeId());
}

INSTANTIATE_TEST_SUITE_P(Fencing, IntentLeaseTest, testing::Bool(), GetFencingModeName);

TEST(OffsetListTest, LongListKeepsItsOffsetsInFewerBytes) {
  Journal journal = {.uncommitted_offsets = {UINT32_MAX, 1 << 14, 200}};
  for (uint32_t offset = 72; offset > 0; --offset) {
    journal.uncommitted_offsets.push_back(offset);
  }
  const Bytes body = EncodeBody(journal);
  EXPECT_EQ(body.size() - EncodeBody(Journal()).size(), 5 + 2 + 2 + 72);
  EXPECT_EQ(DecodeBody<Journal>(body).value().uncommitted_offsets, journal.uncommitted_offsets);
}

TEST(OffsetListTest, FormThatTheEncoderDoesNotWriteIsInvalid) {
  const auto is_valid = [](Bytes input) {
    input.resize(kSectorSize);
    std::vector<uint32_t> offsets;
    Decoder decoder(input);
    decoder(OffsetList{offsets});
    return decoder.IsValid();
  };
  EXPECT_TRUE(is_valid({24}));
  EXPECT_FALSE(is_valid({25}));
  EXPECT_FALSE(is_valid({0x80 | 24}));
  EXPECT_TRUE(is_valid({0x80 | 25, 0xff, 0xff, 0xff, 0xff, 0x0f}));
  EXPECT_FALSE(is_valid({0x80 | 25, 0xff, 0xff, 0xff, 0xff, 0x0f, 1}));
  EXPECT_FALSE(is_valid({0x80 | 25, 0x80, 0x80, 0x80, 0x80, 0x80}));
}

}  // namespace
}  // namespace diskbound
