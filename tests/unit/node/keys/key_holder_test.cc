// The key table and the request lists: their costs, damage, and changes of a slot's owner.
#include "format/slot_area.h"
#include "node/keys/reserved_keys.h"
#include "support/key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using enum Command::Kind;

class KeyTableTest : public KeyFixture {
 protected:
  // Starts a truncation by `second_`, and returns once `first_` is serving its post-commit recall.
  auto StartSlowRecall(uint64_t size) {
    first_hooks_.size_delay = 2s;
    auto result = world_.Start(process_, Truncate(second_, size));
    CHECK(world_.RunUntil([&] { return first_hooks_.size_read_count == 2; }, 3s));
    return result;
  }
  RequestList ReadRequests() {
    return GetView().ReadRecord<RequestList>(GetFirstRequestAddress()).value();
  }
};

TEST(KeyListTest, ContainsEveryFingerprintAndFitsInARecord) {
  Random random(1);
  for (const size_t count : {KeyList::kCapacity, KeyList::kCapacity + 1, size_t{300}}) {
    std::vector<uint32_t> fingerprints(count);
    std::ranges::generate(fingerprints, [&] { return static_cast<uint32_t>(random.Generate()); });
    const Bytes body = EncodeBody(KeyList::Make(kFirstIncarnation, fingerprints));
    EXPECT_LE(body.size(), kRecordCapacity);
    const KeyList list = DecodeBody<KeyList>(body).value();
    EXPECT_TRUE(std::ranges::all_of(fingerprints, std::bind_front(&KeyList::Contains, list)));
    size_t false_positive_count = 0;
    for (int index = 0; index < 10000; ++index) {
      false_positive_count += list.Contains(static_cast<uint32_t>(random.Generate())) ? 1 : 0;
    }
    EXPECT_LE(false_positive_count, count > KeyList::kCapacity ? 200 : 0);
  }
  KeyList largest = KeyList::Make(kFirstIncarnation, std::vector<uint32_t>(300), {1},
                                  {{BlockNumber(1), 1}, UINT64_MAX});
  largest.is_kept_while_unlisted = true;
  EXPECT_EQ(EncodeBody(largest).size(), kRecordCapacity);
  EXPECT_EQ(DecodeBody<KeyList>(EncodeBody(largest)), largest);
  EXPECT_LE(EncodeBody(RequestList{.requests{RequestList::kCapacity}}).size(), kRecordCapacity);
}

TEST_P(KeyTableTest, OnlyTheFirstOpenSendsACommand) {
  OpenFile(first_, O_WRONLY);
  EXPECT_FALSE(IsStoredByFirst(KeyKind::kSize));
  CountKeyCommands();
  OpenFile(first_, O_WRONLY | O_APPEND);
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize));
  OpenFile(first_, O_RDONLY);
  world_.RunFor(5 * kHeartbeatInterval);
  // The size key and kKernelPagesKey.
  EXPECT_EQ(key_command_counts_[kWrite], 2);
  EXPECT_EQ(key_command_counts_[kRead] + key_command_counts_[kCompareAndWrite], 0);
}

TEST_P(KeyTableTest, KeysLastUntilTheLastHandleIsReleased) {
  const FileHandle handle = OpenFile(first_, O_RDONLY);
  first_.Release(MapFile(first_, O_RDONLY));
  world_.RunFor(2 * kHeartbeatInterval);
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize) && IsStoredByFirst(KeyKind::kPages));
  first_.Release(handle);
  world_.RunFor(2 * kHeartbeatInterval);
  EXPECT_FALSE(IsStoredByFirst(KeyKind::kSize) || IsStoredByFirst(KeyKind::kPages));
}

TEST_P(KeyTableTest, ReadWritePublishesShareOneCommand) {
  CountKeyCommands();
  const Instant start_time = world_.Now();
  for (size_t index = 0; index < 2 * ReservedKeys::kBatchSize; ++index) {
    WriteDurably(first_, "tile.tmp", "pixels");
    ASSERT_OK(Run(first_.Rename(root_, MakeName("tile.tmp"), MakeName(fmt::format("{}", index)),
                                RenameMode::kReplace)));
    world_.RunFor(100ms);
  }
  // One stores each batch, one removes the first, and one stores kKernelPagesKey. One per heartbeat
  // removes the keys of closed files.
  EXPECT_LE(key_command_counts_[kWrite], 4 + (world_.Now() - start_time) / kHeartbeatInterval);
  EXPECT_EQ(key_command_counts_[kRead] + key_command_counts_[kCompareAndWrite], 0);
}

TEST_P(KeyTableTest, FilesOfABusyCreatorAreSpreadOverTheRows) {
  std::map<uint32_t, size_t> file_counts;
  for (size_t index = 0; index < 4 * ReservedKeys::kBatchSize; ++index) {
    const Key key = {WriteDurably(first_, std::to_string(index), ""), KeyKind::kSize};
    ASSERT_LE(++file_counts[key.GetRow()], ReservedKeys::kBatchSize);
  }
}

TEST_P(KeyTableTest, PollingFollowsTheKeys) {
  const SectorNumber sector = GetFirstRequestAddress().sector;
  size_t poll_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    poll_count += command.sector == sector ? 1 : 0;
  });
  world_.RunFor(10 * kHeartbeatInterval);
  EXPECT_LE(std::exchange(poll_count, 0), 10);
  OpenFile(first_, O_RDONLY);
  world_.RunFor(10 * kHeartbeatInterval);
  EXPECT_NEAR(poll_count, 100, 2);
}

TEST_P(KeyTableTest, OpenDuringTheRemovalOfItsKeyStoresItAgain) {
  first_.Release(OpenFile(first_, O_RDONLY));
  bool is_removing = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (IsInKeyTable(command) && !std::exchange(is_removing, true)) {
      plan.reply_delay = 500ms;
    }
  });
  ASSERT_TRUE(world_.RunUntil([&] { return is_removing; }, 2s));
  world_.RunFor(10ms);
  OpenFile(first_, O_RDONLY);
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize));
}

TEST_P(KeyTableTest, DelayedWriteCannotRemoveALaterKey) {
  bool is_delayed = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (IsInKeyTable(command) && !std::exchange(is_delayed, true)) {
      plan.is_held = plan.is_abandoned_early = true;
    }
  });
  MapFile(first_, O_RDONLY);
  lun_.ReleaseHeldCommands();
  world_.RunFor(10ms);
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kPages));
}

TEST_P(KeyTableTest, PeersRecallARowWhoseDelayedWriteCannotBeDrained) {
  ASSERT_OK(Run(second_.SetAttributes(root_, file_, {.mode = 0755})));
  lun_.GetOptions().supports_drain = false;
  bool is_delayed = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == GetFirstKeyAddress().sector && command.kind == kWrite &&
        !std::exchange(is_delayed, true)) {
      plan.is_held = plan.is_abandoned_early = true;
    }
  });
  const FileHandle execution = Run(first_.Open(root_, file_, O_RDONLY, true)).value();
  ASSERT_OK(Run(first_.PreparePageRead(execution, false)));
  EXPECT_EQ(RunForErrno(Truncate(second_, 2)), ETXTBSY);
  MapFile(first_, O_RDONLY);
  first_.Release(execution);
  lun_.ReleaseHeldCommands();
  world_.RunFor(10ms);
  ASSERT_FALSE(IsStoredByFirst(KeyKind::kPages));
  first_hooks_.events.clear();
  ASSERT_OK(Run(Truncate(second_, 1)));
  EXPECT_THAT(first_hooks_.events, testing::Contains("drop"));
}

TEST_P(KeyTableTest, DamagedKeyListMatchesAndIsRepaired) {
  OpenFile(first_, O_RDONLY);
  lun_.GetStore().Write(GetFirstKeyAddress().sector, Sector{});
  ASSERT_OK(Run(Truncate(second_, 1)));
  EXPECT_EQ(first_hooks_.sizes[file_], 1);
  // The recall of the pages key, which the node does not hold, has revealed the damage.
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize));
}

TEST_P(KeyTableTest, NodeWithoutKeysAnswersForItsDamagedKeyList) {
  lun_.GetStore().Write(GetFirstKeyAddress().sector, Sector{});
  EXPECT_LT(MeasureDuration(Truncate(second_, 1)), 2 * kHeartbeatInterval);
  EXPECT_TRUE(GetView().ReadRecord<KeyList>(GetFirstKeyAddress()));
}

TEST_P(KeyTableTest, RecallDoesNotSkipAnUnknownHolder) {
  MapFile(first_, O_RDONLY);
  const SlotIndex slot = FindFirstSlot();
  const std::array unreadable = {GetFirstKeyAddress().sector,
                                 Superblock::GetSlotAddress(slot).sector};
  // As after a join whose write of the backup was refused.
  lun_.GetStore().Write(GetSlotBackupAddress(first_.GetSuperblock(), slot).sector, Sector{});
  lun_.SetInterceptor([unreadable](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused =
        command.initiator == "second" && std::ranges::any_of(unreadable, [&](SectorNumber sector) {
          return sector - command.sector < command.data.size() / kSectorSize;
        });
  });
  EXPECT_EQ(RunForErrno(Truncate(second_, 1)), EIO);
  Heal();
  EXPECT_EQ(ReadStoredInode().size, 3);
  ASSERT_OK(Run(Truncate(second_, 1)));
  EXPECT_EQ(first_hooks_.sizes[file_], 1);
}

TEST_P(KeyTableTest, UnreadableSectorsAreRewritten) {
  std::set<SectorNumber> unreadable = {GetFirstKeyAddress().sector,
                                       GetFirstRequestAddress().sector};
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == kWrite) {
      unreadable.erase(command.sector);
    }
    plan.is_refused = unreadable.contains(command.sector);
  });
  OpenFile(first_, O_RDONLY);
  ASSERT_OK(Run(Truncate(second_, 1)));
  EXPECT_EQ(first_hooks_.sizes[file_], 1);
  EXPECT_THAT(unreadable, testing::IsEmpty());
}

TEST_P(KeyTableTest, LostRequestIsNotTakenForServed) {
  OpenFile(first_, O_RDONLY);
  const auto result = StartSlowRecall(0);
  world_.RunFor(50ms);
  // The state after damage, its repair, and another node's request.
  StoreRecord(GetFirstRequestAddress(), RequestList{ReadRequests().holder, 1});
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, kLeasePeriod));
  ASSERT_TRUE(first_hooks_.sizes.contains(file_));
  EXPECT_EQ(first_hooks_.sizes[file_], 0);
}

TEST_P(KeyTableTest, RunningRefreshDoesNotAnswerALaterRecall) {
  OpenFile(first_, O_RDONLY);
  const FileHandle handle = OpenFile(second_, O_WRONLY);
  StartSlowRecall(2);
  // A sync makes a single recall. The second recall of a truncation would mask a shared refresh.
  world_.Start(process_, second_.Sync(handle));
  world_.RunFor(first_hooks_.size_delay / 4);
  EXPECT_GT(first_hooks_.size_read_count, 2);
  ASSERT_OK(Run(Truncate(second_, 0)));
  EXPECT_EQ(first_hooks_.sizes[file_], 0);
}

TEST_P(KeyTableTest, RequestsForTheNextOwnerOfTheSlotStay) {
  OpenFile(first_, O_RDONLY);
  StoreRecord(GetFirstRequestAddress(),
              RequestList{Incarnation(100), 1, {{{file_, KeyKind::kSize}, 1}}});
  world_.RunFor(2 * kHeartbeatInterval);
  EXPECT_EQ(ReadRequests().requests.size(), 1);
}

TEST_P(KeyTableTest, SlotHasNoNextOwnerWhileAWriteOfItsKeysCanLand) {
  const RecordAddress slot_address = Superblock::GetSlotAddress(FindFirstSlot());
  const RecordAddress key_address = GetFirstKeyAddress();
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == key_address.sector && command.kind == kWrite) {
      plan.is_held = true;
      plan.is_admitted_early = true;
      world_.Schedule({}, [this] { StallFirst(); });
    }
  });
  world_.Start(process_, first_.Open(root_, file_, O_RDONLY));
  world_.RunFor(2 * kLeasePeriod);
  const bool has_reservations = GetParam();
  EXPECT_EQ(GetView().ReadRecord<Slot>(slot_address).value().state,
            has_reservations ? SlotState::kFree : SlotState::kQuarantined);
  // An abort may execute the write, but only before the slot is free.
  const Sector image = lun_.GetStore().ReadSector(key_address.sector);
  lun_.ReleaseHeldCommands();
  world_.RunFor(10ms);
  if (has_reservations) {
    EXPECT_EQ(lun_.GetStore().ReadSector(key_address.sector), image);
  }
}

TEST_P(KeyTableTest, RecallEndsWhenTheKeyIsRemoved) {
  first_.Release(OpenFile(first_, O_RDONLY));
  const SectorNumber sector = GetFirstRequestAddress().sector;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == sector;
  });
  EXPECT_LT(MeasureDuration(Truncate(second_, 1)), 2 * kHeartbeatInterval);
}

TEST_P(KeyTableTest, StalledHolderDelaysOnlyItsFilesAndRefreshesAfterRejoining) {
  WriteDurably(second_, "other", "old");
  MapFile(first_, O_RDONLY);
  const RecordAddress request_address = GetFirstRequestAddress();
  StallFirst();
  const Instant start = world_.Now();
  WriteDurably(second_, "other", "longer");
  EXPECT_LT(world_.Now() - start, 100ms);
  EXPECT_GT(MeasureDuration(Truncate(second_, 1)), kLeasePeriod / 2);
  // Otherwise the ended incarnation would serve the request.
  StoreRecord(request_address, RequestList());
  Heal();
  EXPECT_THAT(first_hooks_.events, testing::Contains("drop"));
  EXPECT_EQ(first_hooks_.sizes[file_], 1);
  ASSERT_OK(Run(Truncate(second_, 2)));
  EXPECT_EQ(first_hooks_.sizes[file_], 2);
}

INSTANTIATE_TEST_SUITE_P(Fencing, KeyTableTest, testing::Bool(), GetFencingModeName);

// Nothing can end a plain write, so key lists change by compare-and-write.
class UndrainableKeyTableTest : public KeyFixture {
 protected:
  UndrainableKeyTableTest() { lun_.GetOptions().supports_drain = false; }
};

TEST_P(UndrainableKeyTableTest, OpenSendsNoPlainWrite) {
  CountKeyCommands();
  OpenFile(first_, O_RDONLY);
  EXPECT_EQ(key_command_counts_[kCompareAndWrite], 2);
  EXPECT_EQ(key_command_counts_[kWrite], 0);
}

TEST_P(UndrainableKeyTableTest, EndedIncarnationLeavesTheKeysOfTheNextOwner) {
  const RecordAddress address = GetFirstKeyAddress();
  const Superblock& superblock = first_.GetSuperblock();
  const RecordAddress journal_address = superblock.GetJournalAddress(
      GetView().ReadRecord<Slot>(Superblock::GetSlotAddress(FindFirstSlot()))->incarnation);
  Journal journal = GetView().ReadRecord<Journal>(journal_address).value();
  journal.is_closed = true;
  StoreRecord(journal_address, journal);
  const KeyList next_keys = KeyList::Make(Incarnation(100), {1});
  StoreRecord(address, next_keys);
  // Keeps the node from rejoining.
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == Superblock::GetVolumeAddress().sector;
  });
  world_.Start(process_, first_.Open(root_, file_, O_RDONLY));
  world_.RunFor(100ms);
  EXPECT_EQ(GetView().ReadRecord<KeyList>(address), next_keys);
}

INSTANTIATE_TEST_SUITE_P(Fencing, UndrainableKeyTableTest, testing::Values(false),
                         GetFencingModeName);

}  // namespace
}  // namespace diskbound
