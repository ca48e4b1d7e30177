// When the write lock's holder recalls pages, pushes sizes, and involves its kernel in a release.
#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_area.h"
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"
#include "tools/eviction/eviction.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FileKeysTest : public KeyFixture {
 protected:
  SimulatedDevice tool_device_{lun_, process_, "operator"};

  Duration MeasureEvictionOfFirst() {
    return MeasureDuration(EvictNode(process_, tool_device_, "first"));
  }
  // Returns the events of `first_` from an eviction until `second_` has changed `file_`.
  std::vector<std::string> EvictFirstAndAppend() {
    first_hooks_.events.clear();
    MeasureEvictionOfFirst();
    EXPECT_THAT(Run(second_.Sync(AppendOnSecond())), Succeeds());
    return first_hooks_.events;
  }
  // Lets `second_` take over `first_`, which has pages and whose heartbeats succeed. Returns the
  // events of `first_` until its journal is closed.
  std::vector<std::string> TakeOverFirstUnder(const SimulatedLun::Interceptor& interceptor) {
    MapFile(first_, O_RDONLY);
    first_hooks_.events.clear();
    lun_.SetInterceptor(interceptor);
    WaitUntilClosed(GetFirstJournalAddress());
    return first_hooks_.events;
  }
  RecordAddress GetFirstJournalAddress() {
    const Slot slot =
        GetView().ReadRecord<Slot>(Superblock::GetSlotAddress(FindFirstSlot())).value();
    return first_.GetSuperblock().GetJournalAddress(slot.incarnation);
  }
  // Returns the last page expiry time of `first_`, which has none once it knows that it is fenced.
  Instant WaitUntilClosed(RecordAddress journal) {
    Instant expiry_time = Instant::max();
    const Instant deadline = world_.Now() + 3 * kLeasePeriod;
    while (!GetView().ReadRecord<Journal>(journal).value_or(Journal()).is_closed &&
           world_.Now() < deadline) {
      world_.RunFor(1ms);
      expiry_time = first_.GetPageExpiryTime().value_or(expiry_time);
    }
    EXPECT_LT(world_.Now(), deadline);
    return expiry_time;
  }
  FileHandle AppendOnSecond(int flags = O_WRONLY) {
    const FileHandle handle = OpenFile(second_, flags);
    CHECK(Run(Append(second_, handle, "er")));
    return handle;
  }
  Task<Status> OverwriteOnSecond(FileHandle handle) {
    return second_.Write(root_, handle, 0, Bytes{'O'});
  }
  // Appends `size` bytes every 5 ms for 2 s.
  Task<Status> AppendContinuously(FileHandle handle, size_t size) {
    const Bytes data(size);
    for (int count = 0; count < 400; ++count) {
      CO_RETURN_IF_ERROR(co_await first_.Write(root_, handle, std::nullopt, data));
      co_await process_.Sleep(5ms);
    }
    co_return Status();
  }
};

TEST_P(FileKeysTest, WriteWaitsUntilPeersHaveDroppedTheirPages) {
  MapFile(first_, O_RDONLY);
  first_hooks_.drop_delay = 3s;
  ASSERT_OK(Run(OverwriteOnSecond(OpenFile(second_, O_WRONLY))));
  EXPECT_THAT(first_hooks_.events, ElementsAre("drop"));
}

TEST_P(FileKeysTest, FailedRecallOfPagesIsRepeatedByTheNextWrite) {
  MapFile(first_, O_RDONLY);
  first_hooks_.drop_delay = 10 * kLeasePeriod;
  const FileHandle handle = OpenFile(second_, O_WRONLY);
  // Keeps the lock from being released in between.
  world_.Schedule(1s, [this] {
    lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = command.kind == Command::Kind::kCompareAndWrite &&
                        command.sector == file_.GetAddress().sector;
    });
  });
  EXPECT_EQ(RunForErrno(OverwriteOnSecond(handle)), ETIMEDOUT);
  first_hooks_.drop_delay = 1s;
  ASSERT_OK(Run(OverwriteOnSecond(handle)));
  EXPECT_THAT(first_hooks_.events, ElementsAre("drop"));
}

TEST_P(FileKeysTest, PageReadWaitsUntilNoPeerHoldsTheLock) {
  const FileHandle handle = OpenFile(first_, O_RDONLY);
  AppendOnSecond();
  EXPECT_EQ(Run(first_.PreparePageRead(handle, false))->size, 5);
  EXPECT_EQ(ReadStoredInode().writer, kNoIncarnation);
}

TEST_P(FileKeysTest, GrowthIsPushedByWriteAndAllocate) {
  OpenFile(first_, O_RDONLY);
  const FileHandle handle = AppendOnSecond();
  EXPECT_EQ(first_hooks_.sizes[file_], 5);
  AppendOnSecond(O_WRONLY | O_SYNC);
  EXPECT_EQ(first_hooks_.sizes[file_], 7);
  ASSERT_OK(Run(second_.Allocate(root_, handle, {.size = 100})));
  EXPECT_EQ(first_hooks_.sizes[file_], 100);
}

TEST_P(FileKeysTest, GrowthIsBufferedOnlyUntilAPeerOpensTheFile) {
  const FileHandle handle = AppendOnSecond();
  EXPECT_EQ(ReadStoredInode().size, 3);
  EXPECT_EQ(first_.GetSizeAtOpen(OpenFile(first_, O_RDONLY)), 5);
  ASSERT_OK(Run(Append(second_, handle, "!")));
  EXPECT_EQ(first_hooks_.sizes[file_], 6);
}

// A node that rejoins stores its keys like this, but without waiting for the writer's commit.
TEST_P(FileKeysTest, GrowthBeforeAPeersKeyIsPushedBySyncFlushAndLink) {
  const std::array<std::function<Task<Status>(FileHandle)>, 3> calls = {
      [&](FileHandle handle) { return second_.Sync(handle); },
      [&](FileHandle handle) { return second_.Flush(handle); },
      [&](FileHandle /*handle*/) -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await second_.Link(root_, file_, MakeName("link")));
        co_return Status();
      }};
  for (uint64_t size = 3; const auto& call : calls) {
    const FileHandle writer = AppendOnSecond();
    const FileHandle reader = OpenFile(first_, O_RDONLY);
    ASSERT_OK(Run(call(writer)));
    size += 2;
    EXPECT_EQ(first_hooks_.sizes[file_], size);
    first_.Release(reader);
    world_.RunFor(kLeasePeriod);
  }
}

TEST_P(FileKeysTest, GrowthBeforeAPeersKeyIsPushedInTheBackground) {
  AppendOnSecond();
  OpenFile(first_, O_RDONLY);
  world_.RunFor(4 * kHeartbeatInterval);
  EXPECT_EQ(first_hooks_.sizes[file_], 5);
}

TEST_P(FileKeysTest, GrowthThatATimeChangeCommitsIsPushedInTheBackground) {
  AppendOnSecond();
  const AttributeChanges changes = {.modification_time = 1};
  ASSERT_OK(Run(second_.SetAttributes(root_, file_, changes)));
  OpenFile(first_, O_RDONLY);
  world_.RunFor(4 * kHeartbeatInterval);
  EXPECT_EQ(first_hooks_.sizes[file_], 5);
}

TEST_P(FileKeysTest, SyncPushesTheGrowthOfAPeer) {
  const FileHandle handle = OpenFile(first_, O_WRONLY);
  AppendOnSecond(O_RDWR);
  ASSERT_OK(Run(first_.Sync(handle)));
  EXPECT_EQ(second_hooks_.sizes[file_], 5);
}

TEST_P(FileKeysTest, HolePunchDoesNotWaitForThePushOfAnEarlierAppend) {
  const FileHandle handle = AppendOnSecond();
  OpenFile(first_, O_RDONLY);
  first_hooks_.size_delay = 3s;
  const Allocation hole = {.size = 1, .zeroes_range = true, .keeps_file_size = true};
  EXPECT_LT(MeasureDuration(second_.Allocate(root_, handle, hole)), 1s);
  ASSERT_OK(Run(second_.Flush(handle)));
  EXPECT_EQ(first_hooks_.sizes[file_], 5);
}

TEST_P(FileKeysTest, CreatorHasASizeKey) {
  const OpenedFile created = OpenAndAppend(first_, "new", "text");
  file_ = created.attributes.id;
  EXPECT_TRUE(IsStoredByFirst(KeyKind::kSize));
  world_.RunFor(5 * kHeartbeatInterval);
  ASSERT_OK(Run(Truncate(second_, 1)));
  EXPECT_EQ(first_hooks_.sizes[file_], 1);
}

TEST_P(FileKeysTest, OpenWaitsForTheFirstCommitWhichPushesNothing) {
  file_ = OpenAndAppend(second_, "new", "text").attributes.id;
  EXPECT_EQ(first_.GetSizeAtOpen(OpenFile(first_, O_WRONLY | O_APPEND)), 4);
}

TEST_P(FileKeysTest, OpenRepeatsAReadThatARefreshHasOvertaken) {
  bool is_delayed = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == file_.GetAddress().sector && !std::exchange(is_delayed, true)) {
      plan.reply_delay = 900ms;
    }
  });
  const auto handle = world_.Start(process_, first_.Open(root_, file_, O_RDONLY));
  world_.RunFor(10ms);
  ASSERT_OK(Run(Truncate(second_, 1)));
  world_.RunFor(1s);
  EXPECT_EQ(first_.GetSizeAtOpen(handle->value().value()), 1);
}

TEST_P(FileKeysTest, RefreshIsServedWhileAWriteWaitsForTheRequester) {
  const FileHandle first_handle = OpenFile(first_, O_WRONLY);
  const FileHandle second_handle = OpenFile(second_, O_WRONLY);
  MapFile(first_, O_RDONLY);
  MapFile(second_, O_RDONLY);
  const auto result = world_.Start(process_, Append(first_, first_handle, "1"));
  EXPECT_LT(MeasureDuration(Append(second_, second_handle, "2")), 1s);
  world_.RunFor(1s);
  ASSERT_OK(result->value());
}

TEST_P(FileKeysTest, WritablePagesKeepTheLockAndTheEpochUntilTheyAreDropped) {
  const FileHandle handle = MapFile(first_, O_RDWR);
  const Inode locked = ReadStoredInode();
  ASSERT_NE(locked.writer, kNoIncarnation);
  ASSERT_OK(Run(Append(first_, handle, "er")));
  ASSERT_OK(Run(first_.Sync(handle)));
  ASSERT_OK(Run(Truncate(first_, 4)));
  world_.RunFor(5 * kHeartbeatInterval);
  EXPECT_EQ(ReadStoredInode().writer, locked.writer);
  EXPECT_EQ(ReadStoredInode().lock_epoch, locked.lock_epoch);
  EXPECT_EQ(ReadText(second_, "file"), "olde");
  EXPECT_THAT(first_hooks_.events, ElementsAre("begin", "drop", "end"));
}

TEST_P(FileKeysTest, PartialWriteKeepsTheLockUntilTheBarrier) {
  const FileHandle handle = AppendOnSecond();
  second_.SetPartialWrite(handle, true);
  const uint32_t lock_epoch = ReadStoredInode().lock_epoch;
  ASSERT_OK(Run(second_.CommitAllWrites()));
  EXPECT_NE(ReadStoredInode().writer, kNoIncarnation);
  EXPECT_EQ(ReadStoredInode().lock_epoch, lock_epoch);
  ASSERT_OK(Run(Truncate(first_, 1)));
  EXPECT_THAT(second_hooks_.events, ElementsAre("barrier", "end"));
}

TEST_P(FileKeysTest, FlushOfAPartialWriteAndSyncDropNoWritablePages) {
  const FileHandle handle = MapFile(first_, O_RDWR);
  ASSERT_OK(Run(Append(first_, handle, "er")));
  first_.SetPartialWrite(handle, true);
  ASSERT_OK(Run(first_.Flush(handle)));
  ASSERT_OK(Run(first_.Sync(handle)));
  EXPECT_NE(ReadStoredInode().writer, kNoIncarnation);
  EXPECT_THAT(first_hooks_.events, testing::IsEmpty());
}

TEST_P(FileKeysTest, FlushReleasesTheLockAfterTheBarrierOfAPartialWrite) {
  const FileHandle handle = AppendOnSecond();
  second_.SetPartialWrite(handle, true);
  ASSERT_OK(Run(second_.Flush(handle)));
  EXPECT_EQ(ReadStoredInode().writer, kNoIncarnation);
  EXPECT_THAT(second_hooks_.events, ElementsAre("barrier", "end"));
}

TEST_P(FileKeysTest, InterruptedWriteFailsOnlyAfterAPeersChange) {
  const FileHandle handle = AppendOnSecond();
  second_.SetWriteInterrupted(handle, true);
  MapFile(first_, O_RDWR);
  ASSERT_OK(Run(OverwriteOnSecond(handle)));
  ASSERT_OK(Run(first_.Write(root_, OpenFile(first_, O_WRONLY), 0, Bytes{'p'})));
  EXPECT_EQ(RunForErrno(OverwriteOnSecond(handle)), ETIMEDOUT);
  EXPECT_EQ(ReadText(first_, "file"), "plder");
  second_.SetWriteInterrupted(handle, false);
  ASSERT_OK(Run(OverwriteOnSecond(handle)));
}

TEST_P(FileKeysTest, WritablePagesAreKeptUntilTheFirstHasBeenRead) {
  const FileHandle handle = OpenFile(first_, O_RDWR);
  ASSERT_OK(Run(first_.PreparePageRead(handle, true)));
  const auto attributes = world_.Start(process_, second_.GetAttributes(file_));
  world_.RunFor(300ms);
  ASSERT_OK(Run(first_.ReadShared(handle, 0, kBlockSize)));
  EXPECT_THAT(first_hooks_.events, testing::IsEmpty());
  world_.RunFor(100ms);
  EXPECT_TRUE(attributes->has_value());
}

TEST_P(FileKeysTest, StreamKeepsTheLockForAHeartbeatInterval) {
  const auto result =
      world_.Start(process_, AppendContinuously(OpenFile(first_, O_WRONLY), 128 << 10));
  world_.RunFor(200ms);
  const Duration wait_time = MeasureDuration(second_.GetAttributes(file_));
  EXPECT_GT(wait_time, 700ms);
  EXPECT_LT(wait_time, kHeartbeatInterval);
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, kLeasePeriod));
  EXPECT_LT(MeasureDuration(second_.GetAttributes(file_)), 100ms);
}

TEST_P(FileKeysTest, SmallWritesDoNotProlongAStream) {
  const FileHandle handle = OpenFile(first_, O_WRONLY);
  ASSERT_OK(Run(AppendContinuously(handle, 4096)));
  world_.Start(process_, AppendContinuously(handle, 8));
  world_.Schedule(1900ms, [&] { world_.Start(process_, AppendContinuously(handle, 8)); });
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(Run(second_.GetAttributes(file_)));
    world_.RunFor(100ms);
  }
  EXPECT_LT(MeasureDuration(second_.GetAttributes(file_)), 100ms);
}

TEST_P(FileKeysTest, TakeoverRetiresWritablePagesAndFailsTheirHandles) {
  const FileHandle handle = MapFile(first_, O_RDWR);
  StallFirst();
  world_.RunFor(kLeasePeriod * 3 / 4);
  EXPECT_THAT(std::exchange(first_hooks_.events, {}), ElementsAre("drop"));
  world_.RunFor(kLeasePeriod / 4);
  Heal();
  ASSERT_THAT(first_hooks_.events, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(first_hooks_.events.front(), "retire");
  EXPECT_EQ(RunForErrno(Append(first_, handle, "stale")), EIO);
}

TEST_P(FileKeysTest, EvictionWaitsForThePagesOfANodeThatIsCutOff) {
  MapFile(first_, O_RDONLY);
  world_.RunFor(3 * kLeasePeriod);
  StallFirst();
  EXPECT_THAT(EvictFirstAndAppend(), ElementsAre("drop"));
}

TEST_P(FileKeysTest, EvictionDoesNotWaitLongAfterTheLastClose) {
  first_.Release(OpenFile(first_, O_RDONLY));
  world_.RunFor(2 * kLeasePeriod);
  StallFirst();
  EXPECT_LT(MeasureEvictionOfFirst(), kHeartbeatInterval);
}

TEST_P(FileKeysTest, EvictedNodeDropsItsPagesBeforeItsJournalIsClosed) {
  MapFile(first_, O_RDONLY);
  first_hooks_.drop_delay = 3 * kHeartbeatInterval;
  const Duration duration = MeasureEvictionOfFirst();
  EXPECT_THAT(first_hooks_.events, ElementsAre("drop"));
  EXPECT_LT(duration, 6 * kHeartbeatInterval);
}

TEST_P(FileKeysTest, EvictedNodeAdmitsNoFirstPageBeforeItsRejoin) {
  const RecordAddress address = Superblock::GetSlotAddress(FindFirstSlot());
  const Incarnation evicted = GetView().ReadRecord<Slot>(address).value().incarnation;
  EXPECT_LT(MeasureEvictionOfFirst(), kHeartbeatInterval);
  ASSERT_OK(Run(first_.PreparePageRead(OpenFile(first_, O_RDONLY), false)));
  EXPECT_GT(GetView().ReadRecord<KeyList>(GetFirstKeyAddress()).value().holder, evicted);
}

TEST_P(FileKeysTest, FirstPageWithoutASizeKeyAcquiresTheKernelPagesKey) {
  const FileHandle handle = OpenFile(first_, O_WRONLY);
  const RecordAddress address = Superblock::GetSlotAddress(FindFirstSlot());
  const Incarnation evicted = GetView().ReadRecord<Slot>(address).value().incarnation;
  EXPECT_LT(MeasureEvictionOfFirst(), kHeartbeatInterval);
  ASSERT_OK(Run(first_.PreparePageRead(handle, false)));
  EXPECT_GT(GetView().ReadRecord<KeyList>(GetFirstKeyAddress()).value().holder, evicted);
}

TEST_P(FileKeysTest, TakeoverInTheBackupWaitsForPages) {
  const RecordAddress slot = Superblock::GetSlotAddress(FindFirstSlot());
  first_hooks_.drop_delay = kHeartbeatInterval;
  const auto hide_slot = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.initiator == "second" && CoversRecord(command, slot);
  };
  EXPECT_THAT(TakeOverFirstUnder(hide_slot), ElementsAre("drop"));
}

TEST_P(FileKeysTest, PagesExpireWhileTheOwnerCannotCheckItsBackup) {
  const RecordAddress slot = Superblock::GetSlotAddress(FindFirstSlot());
  const RecordAddress backup = GetSlotBackupAddress(first_.GetSuperblock(), FindFirstSlot());
  const auto hide_slot_and_stall_backup = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.initiator == "second" && CoversRecord(command, slot);
    plan.is_held = command.initiator == "first" && CoversRecord(command, backup);
  };
  EXPECT_THAT(TakeOverFirstUnder(hide_slot_and_stall_backup), testing::Contains("drop"));
}

TEST_P(FileKeysTest, TakeoverThatMissesBackupHeartbeatsWaitsForPages) {
  const RecordAddress slot = Superblock::GetSlotAddress(FindFirstSlot());
  const RecordAddress backup = GetSlotBackupAddress(first_.GetSuperblock(), FindFirstSlot());
  first_hooks_.drop_delay = kHeartbeatInterval;
  const auto hide_heartbeats = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.initiator == "second"
                          ? CoversRecord(command, backup)
                          : CoversRecord(command, slot) && command.kind != Command::Kind::kRead;
  };
  EXPECT_THAT(TakeOverFirstUnder(hide_heartbeats), ElementsAre("drop"));
}

TEST_P(FileKeysTest, OwnerWithAnUnreadableBackupFindsItsTakeoverInTheJournal) {
  const RecordAddress slot = Superblock::GetSlotAddress(FindFirstSlot());
  const RecordAddress backup = GetSlotBackupAddress(first_.GetSuperblock(), FindFirstSlot());
  const auto share_no_sector = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, command.initiator == "first" ? backup : slot);
  };
  EXPECT_THAT(TakeOverFirstUnder(share_no_sector), testing::Contains("drop"));
}

TEST_P(FileKeysTest, OwnerWithAnUnreadableSlotFindsItsTakeoverInTheJournal) {
  const RecordAddress slot = Superblock::GetSlotAddress(FindFirstSlot());
  const RecordAddress backup = GetSlotBackupAddress(first_.GetSuperblock(), FindFirstSlot());
  const auto share_no_sector = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, command.initiator == "first" ? slot : backup);
  };
  EXPECT_THAT(TakeOverFirstUnder(share_no_sector), testing::Contains("drop"));
}

TEST_P(FileKeysTest, BackupHeartbeatWithoutANewReportDoesNotExtendPages) {
  const SlotIndex index = FindFirstSlot();
  const RecordAddress slot = Superblock::GetSlotAddress(index);
  const RecordAddress backup = GetSlotBackupAddress(first_.GetSuperblock(), index);
  const RecordAddress open_list = first_.GetSuperblock().GetOpenListAddress(index, 0);
  const RecordAddress journal = GetFirstJournalAddress();
  MapFile(first_, O_RDONLY);
  bool is_backup_stalled = false;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    const bool is_slot_swap = command.kind != Command::Kind::kRead && CoversRecord(command, slot);
    if (command.initiator == "first") {
      plan.is_refused = is_slot_swap;
      plan.is_request_lost = CoversRecord(command, open_list);
      plan.is_held = is_backup_stalled && CoversRecord(command, backup);
    } else if (is_slot_swap && std::exchange(is_backup_stalled, false)) {
      plan.request_delay = 4 * kHeartbeatInterval;
    }
  });
  // Reports now need the open list, and so never complete.
  for (size_t count = 0; count <= Slot::kMaxOpenInodeCount; ++count) {
    const InodeId id = WriteDurably(second_, std::to_string(count), "data");
    ASSERT_OK(Run(first_.Open(root_, id, O_RDONLY)));
  }
  world_.RunFor(4 * kHeartbeatInterval);
  is_backup_stalled = true;
  for (const Instant deadline = world_.Now() + 2 * kLeasePeriod;
       is_backup_stalled && world_.Now() < deadline;) {
    world_.RunFor(1ms);
  }
  lun_.ReleaseHeldCommands();
  const Instant expiry_time = WaitUntilClosed(journal);
  EXPECT_LT(expiry_time, process_.Now());
  Heal();
}

TEST_P(FileKeysTest, PagesOutliveDamageToEitherSectorOfTheSlot) {
  MapFile(first_, O_RDONLY);
  for (const RecordAddress address :
       {Superblock::GetSlotAddress(FindFirstSlot()),
        GetSlotBackupAddress(first_.GetSuperblock(), FindFirstSlot())}) {
    lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = CoversRecord(command, address);
    });
    world_.RunFor(2 * kLeasePeriod);
    Heal();
  }
  EXPECT_THAT(first_hooks_.events, ElementsAre());
}

TEST_P(FileKeysTest, EvictionDoesNotWaitLongAfterTheLastMapping) {
  first_.Release(MapFile(first_, O_RDONLY));
  world_.RunFor(2 * kLeasePeriod);
  StallFirst();
  EXPECT_LT(MeasureEvictionOfFirst(), kHeartbeatInterval);
}

TEST_P(FileKeysTest, OpenAfterATakeoverGetsAKernelInodeWithoutTheWritablePages) {
  SimulatedKernel kernel(process_, first_, MakeName("file"), 20us);
  const SimulatedKernel::Descriptor earlier = Run(kernel.Open(O_RDWR)).value();
  EXPECT_THAT(Run(kernel.FaultPage(earlier, 0)), Succeeds());
  StallFirst();
  world_.RunFor(kLeasePeriod);
  Heal();
  EXPECT_NE(Run(kernel.Open(O_RDWR)).value().file, earlier.file);
  process_.Crash();
}

TEST_P(FileKeysTest, SizeRefreshDoesNotReportTheInodeOfAnAbortedCreateAsDamaged) {
  // Delays the intent of a create until the leaf has changed and a heartbeat has shown an unmount.
  // A read of the inode then executes after the abort.
  const SectorNumber leaf_sector = MakeName("").directory.GetAddress(kRootBucketIndex).sector;
  std::optional<SectorNumber> inode_sector;
  bool has_delayed_intent = false;
  bool has_delayed_read = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (IsInKeyTable(command)) {
      return;
    }
    if (command.kind == Command::Kind::kWrite) {
      // The next attempt reuses the block.
      plan.request_delay += inode_sector ? 6s : 0s;
      inode_sector = inode_sector.value_or(command.sector);
    } else if (command.kind == Command::Kind::kRead) {
      const bool is_delayed =
          command.sector == inode_sector && !std::exchange(has_delayed_read, true);
      plan.request_delay += is_delayed ? 4s : 0s;
    } else if (command.sector == leaf_sector && !std::exchange(has_delayed_intent, true)) {
      plan.request_delay += 4s;
    }
  });
  const auto create_and_unmount = [&]() -> Task<Status> {
    co_await process_.Sleep(100ms);
    CO_RETURN_IF_ERROR(co_await second_.MakeNode(root_, MakeName("other"), S_IFREG | 0644));
    CO_RETURN_IF_ERROR(co_await second_.Unmount());
    // This commit prunes the aborted attempt's deferred intent, which then counts as committed.
    co_await process_.Sleep(4200ms);
    CO_RETURN_IF_ERROR(co_await first_.SetAttributes(root_, file_, {.mode = 0600}));
    co_return Status();
  };
  TakeBranchCounts();
  const auto [created, unmounted] =
      Run(WhenBoth(first_.Create(root_, MakeName("new"), 0644, O_RDWR), create_and_unmount()));
  ASSERT_OK(created);
  ASSERT_OK(unmounted);
  ASSERT_TRUE(has_delayed_intent);
  Heal();
  // This branch precedes the report of an invalid body.
  EXPECT_EQ(TakeBranchCounts()["deferred.body_reread"], 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, FileKeysTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
