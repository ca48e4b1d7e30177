// Rows with more keys than their lists hold (bug 1526).
#include <gmock/gmock.h>

#include "base/coverage.h"
#include "node/keys/reserved_keys.h"
#include "support/key_fixture.h"
#include "support/simulated_volume.h"

namespace diskbound {
namespace {

// `files_` share a row. `first_` has opened all but the last, and has mapped kMappedCount of them.
class KeyOverflowTest : public KeyFixture {
 protected:
  static constexpr size_t kMappedCount = 30;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(KeyFixture::SetUp());
    for (size_t index = 0; index < ReservedKeys::kBatchSize; ++index) {
      files_.push_back(WriteDurably(second_, std::to_string(index), "old"));
      ASSERT_EQ(Key{files_.back()}.GetRow(), Key{files_.front()}.GetRow());
    }
    for (size_t index = 0; index + 1 < files_.size(); ++index) {
      file_ = files_[index];
      handles_.push_back(index < kMappedCount ? MapFile(first_, O_RDONLY)
                                              : OpenFile(first_, O_RDONLY));
    }
    ASSERT_GT(ReadKeyList().overflow.run.count, 0);
  }

  KeyList ReadKeyList() { return GetView().ReadRecord<KeyList>(GetFirstKeyAddress()).value(); }
  // Returns whether a write by `second_` makes `first_` drop the pages of `file_`.
  bool DoesWriteDropPages() {
    first_hooks_.events.clear();
    const FileHandle handle = OpenFile(second_, O_WRONLY);
    CHECK(Run(second_.Write(root_, handle, 0, Bytes{'n'})));
    second_.Release(handle);
    return std::ranges::count(first_hooks_.events, "drop") > 0;
  }

  std::vector<InodeId> files_;
  std::vector<FileHandle> handles_;
};

TEST_P(KeyOverflowTest, FalseMatchOfTheFilterWaitsForNoStalledNode) {
  StallFirst();
  KeyList list = ReadKeyList();
  std::ranges::fill(list.filter, UINT8_MAX);
  StoreRecord(GetFirstKeyAddress(), list);
  file_ = files_.back();
  EXPECT_LT(MeasureDuration(Truncate(second_, 1)), kHeartbeatInterval / 10);
  file_ = files_.front();
  EXPECT_GT(MeasureDuration(Truncate(second_, 1)), kLeasePeriod / 2);
}

// Several of these page keys match the filter before they are stored.
TEST_P(KeyOverflowTest, PeersFindEachNewKey) {
  for (size_t index = kMappedCount; index < files_.size(); ++index) {
    file_ = files_[index];
    MapFile(first_, O_RDONLY);
    ASSERT_TRUE(DoesWriteDropPages()) << index;
    ASSERT_GT(ReadKeyList().overflow.run.count, 0);
  }
}

TEST_P(KeyOverflowTest, OverwrittenBlockHidesNoKey) {
  lun_.GetStore().Write(GetFirstSector(ReadKeyList().overflow.run.block), Bytes(kBlockSize));
  file_ = files_.front();
  EXPECT_TRUE(DoesWriteDropPages());
}

TEST_P(KeyOverflowTest, KeysAreStoredWhileDataWritesFail) {
  for (const CommandPlan fault :
       {CommandPlan{.is_refused = true}, {.is_held = true, .is_abandoned_early = true}}) {
    InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kWrite && !IsInKeyTable(command)) {
        plan = fault;
      }
    });
    const size_t first_index = fault.is_refused ? kMappedCount : 2 * kMappedCount;
    for (size_t index = first_index; index < first_index + kMappedCount; ++index) {
      file_ = files_[index];
      MapFile(first_, O_RDONLY);
    }
    EXPECT_EQ(ReadKeyList().overflow, KeyOverflow());
    EXPECT_TRUE(DoesWriteDropPages());
    Heal();
    EXPECT_GT(ReadKeyList().overflow.run.count, 0);
  }
}

// Bug 2714.
TEST_P(KeyOverflowTest, RejoinRefreshesTheSizesOfAFewFilesAtATime) {
  StallFirst();
  world_.RunFor(2 * kLeasePeriod);
  first_hooks_.size_delay = 3 * kLeasePeriod;
  first_hooks_.size_read_count = 0;
  first_hooks_.sizes.clear();
  Heal();
  EXPECT_LT(first_hooks_.size_read_count, handles_.size());
  world_.RunFor(5 * kLeasePeriod);
  EXPECT_EQ(first_hooks_.sizes.size(), handles_.size());
}

TEST_P(KeyOverflowTest, RejoinRefreshesTheSizesOfAppendersFirst) {
  const std::span appended_files = std::span(files_).subspan(kMappedCount, 20);
  for (const InodeId id : appended_files) {
    file_ = id;
    OpenFile(first_, O_WRONLY | O_APPEND);
  }
  StallFirst();
  world_.RunFor(2 * kLeasePeriod);
  first_hooks_.size_delay = 3 * kLeasePeriod;
  first_hooks_.sizes.clear();
  Heal();
  world_.RunFor(2 * kLeasePeriod);
  ASSERT_LT(first_hooks_.sizes.size(), handles_.size());
  for (const InodeId id : appended_files) {
    EXPECT_TRUE(first_hooks_.sizes.contains(id));
  }
}

TEST_P(KeyOverflowTest, ShortRowHasNoOverflow) {
  first_.Release(handles_[0]);
  for (const FileHandle handle : std::span(handles_).subspan(kMappedCount)) {
    first_.Release(handle);
  }
  world_.RunFor(kLeasePeriod / 2);
  EXPECT_EQ(ReadKeyList().overflow, KeyOverflow());
  EXPECT_THAT(ReadKeyList().filter, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Fencing, KeyOverflowTest, testing::Values(false), GetFencingModeName);

using LongKeyRowTest = SimulatedVolumeTest;

TEST_F(LongKeyRowTest, MostWritesOnlyAddTheNewKeys) {
  constexpr size_t kInitialCount = 1100;
  constexpr size_t kPairCount = 100;
  Format({});
  Session& session = StartSession();
  std::vector<KeyReference> keys;
  const auto add_key = [&] {
    const InodeId id = {kNoBlock, (process.GenerateRandom() << 32) | 1};
    return *keys.emplace_back(node->keys.AddKey({id, KeyKind::kSize}));
  };
  while (keys.size() < kInitialCount) {
    add_key();
  }
  ASSERT_OK(Run(node->keys.Acquire(session, *keys.front())));
  const RecordAddress address =
      superblock.GetKeyAddress(keys.front()->GetRow(), session.GetMembership().GetSlotIndex());
  TakeBranchCounts();
  for (size_t index = 0; index < kPairCount; ++index) {
    const std::array pair = {add_key(), add_key()};
    ASSERT_OK(Run(node->keys.Acquire(session, pair.front())));
    const auto list = ReadRecord<KeyList>(address);
    for (const Key key : {*keys[index], *keys[keys.size() - 3], pair.front(), pair.back()}) {
      ASSERT_TRUE(Run(MayContainKey(node->volume, list, key))) << index;
    }
    EXPECT_FALSE(Run(MayContainKey(node->volume, list, {pair.front().inode, KeyKind::kPages})));
  }
  EXPECT_GT(GetBranchCount("keys.list_extended"), kPairCount * 4 / 5);
}

}  // namespace
}  // namespace diskbound
