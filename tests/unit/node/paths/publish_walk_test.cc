// The path walks of a publish: its round trips, and the lookups that deferred intents answer.
#include "base/coverage.h"
#include "support/directory_key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class PublishWalkTest : public DirectoryKeyFixture {
 protected:
  static constexpr int kCreateFlags = O_WRONLY | O_CREAT | O_EXCL;
  // Large against the simulated LUN's random latency.
  static constexpr Duration kLatency = 10ms;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(DirectoryKeyFixture::SetUp());
    source_ = {outer_, "tile.tmp"};
    target_ = {outer_, "tile"};
  }

  // Looks each of `entries` up in one walk, and returns the result of the first.
  Task<Result<Attributes>> WalkEntries(Filesystem& node, std::vector<EntryName> entries) {
    std::vector<PathHint> hints;
    hints.reserve(entries.size());
    for (const EntryName& entry : entries) {
      hints.push_back({.directory = entry.directory,
                       .names = {entry.name},
                       .changes_entry = &entry == &entries.back()});
    }
    const PathWalkPointer walk = node.BeginWalk(user_, hints);
    std::vector<Result<Attributes>> results;
    results.reserve(entries.size());
    for (const EntryName& entry : entries) {
      results.push_back(co_await node.Lookup(user_, entry, walk));
    }
    co_return results.front();
  }
  InodeId WriteDraft(Filesystem& node, const EntryName& entry) {
    EXPECT_EQ(RunForErrno(WalkEntries(node, {entry})), ENOENT);
    const OpenedFile file = Run(node.Create(user_, entry, 0644, kCreateFlags)).value();
    CHECK(Run(Append(node, file.handle, "contents")));
    CHECK(Run(node.Sync(file.handle)));
    node.Release(file.handle);
    return file.attributes.id;
  }
  // Returns the round trips of the publish.
  int64_t PublishTile(Filesystem& node, InodeId directory) {
    const Instant start_time = world_.Now();
    const EntryName target = {directory, std::to_string(++tile_count_)};
    const EntryName source = {directory, target.name + ".tmp"};
    WriteDraft(node, source);
    CHECK(Run(WalkEntries(node, {source, target})));
    CHECK(Run(node.Rename(user_, source, target, RenameMode::kReplace)));
    return (world_.Now() - start_time) / kLatency;
  }
  // Lets `first_` measure kLatency, acquire its keys, and then pause.
  void WarmUp() {
    lun_.SetInterceptor(
        [](const LunCommand& /*command*/, CommandPlan& plan) { plan.request_delay = kLatency; });
    for (const InodeId directory : {outer_, inner_, outer_, inner_}) {
      PublishTile(first_, directory);
      world_.RunFor(3s);
    }
  }

  EntryName source_;
  EntryName target_;
  int tile_count_ = 0;
};

TEST_P(PublishWalkTest, PublishAfterAPauseTakesEightRoundTrips) {
  WarmUp();
  EXPECT_EQ(PublishTile(first_, outer_), 8);
}

TEST_P(PublishWalkTest, PublishAfterAPeersAlsoReadsThatPeersJournal) {
  WarmUp();
  PublishTile(second_, outer_);
  EXPECT_EQ(PublishTile(first_, outer_), 9);
}

TEST_P(PublishWalkTest, BusyNodeAdvancesOnlyTimesThatAreDue) {
  WarmUp();
  PublishTile(second_, outer_);
  PublishTile(first_, inner_);
  const uint64_t count = GetBranchCount("directory.times_advanced_early");
  PublishTile(first_, outer_);
  EXPECT_EQ(GetBranchCount("directory.times_advanced_early"), count);
}

TEST_P(PublishWalkTest, FrequentWriterAdvancesOnlyTimesThatAreDue) {
  WarmUp();
  PublishTile(first_, outer_);
  world_.RunFor(1s);
  PublishTile(second_, outer_);
  const uint64_t count = GetBranchCount("directory.times_advanced_early");
  PublishTile(first_, outer_);
  EXPECT_EQ(GetBranchCount("directory.times_advanced_early"), count);
}

TEST_P(PublishWalkTest, LookupsOfARenameReadNeitherLeafNorInode) {
  const InodeId id = WriteDraft(first_, source_);
  HoldCommands([&](const LunCommand& command) {
    return command.sector == outer_.GetAddress(kRootBucketIndex).sector ||
           command.sector == id.GetAddress().sector;
  });
  const auto result = world_.Start(process_, WalkEntries(first_, {source_, target_}));
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 100ms));
  EXPECT_EQ(result->value().value().size, 8);
}

TEST_P(PublishWalkTest, LookupFindsAPeersChangeOfACoveredName) {
  WriteDraft(first_, source_);
  const InodeId id = Run(second_.MakeNode(root_, target_, S_IFREG)).value().id;
  const Result<Attributes> found = Run(WalkEntries(first_, {target_}));
  ASSERT_OK(found);
  EXPECT_EQ(found->id, id);
}

TEST_P(PublishWalkTest, LookupFindsAPeersChangeOfACoveredInode) {
  ASSERT_OK(Run(ChangeAttributes(second_, WriteDraft(first_, source_), {.mode = 0600})));
  EXPECT_EQ(Run(WalkEntries(first_, {source_})).value().mode, S_IFREG | 0600);
}

TEST_P(PublishWalkTest, LookupFindsALocalChangeThatADelayedReadHasEvicted) {
  const InodeId id = WriteDraft(first_, source_);
  bool is_delayed = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == id.GetAddress().sector && !std::exchange(is_delayed, true)) {
      plan.reply_delay = 100ms;
    }
  });
  world_.Start(process_, first_.GetPermissions(id));
  world_.RunFor(10ms);
  ASSERT_OK(Run(ChangeAttributes(first_, id, {.mode = 0600})));
  world_.RunFor(200ms);
  EXPECT_EQ(Run(WalkEntries(first_, {source_})).value().mode, S_IFREG | 0600);
}

TEST_P(PublishWalkTest, IntentAnswersNoLookupOnceTheJournalIsClosed) {
  const InodeId id = WriteDraft(first_, source_);
  const Superblock& superblock = first_.GetSuperblock();
  VolumeView view(lun_.GetStore(), superblock);
  const RecordAddress address =
      superblock.GetJournalAddress(view.ReadRecord<Inode>(id.GetAddress()).value().creator);
  Journal journal = view.ReadRecord<Journal>(address).value();
  journal.is_closed = true;
  lun_.GetStore().Write(address.sector, EncodePlainRecord(address, EncodeBody(journal),
                                                          superblock.volume_key, /*nonce=*/1));
  ASSERT_OK(Run(second_.Unlink(root_, source_)));
  EXPECT_EQ(RunForErrno(WalkEntries(first_, {source_})), ENOENT);
}

INSTANTIATE_TEST_SUITE_P(Fencing, PublishWalkTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
