// The cut between two epochs. `second_` creates the snapshots.
#include "base/coverage.h"
#include "format/key_records.h"
#include "format/reserved_records.h"
#include "format/slot_area.h"
#include "support/project_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class CutTest : public ProjectFixture {
 protected:
  void SetUp() override {
    ProjectFixture::SetUp();
    MakeProjects({"p"});
    WriteFile("p/file", "old");
    project_ = GetId("p");
  }

  Task<Result<project_protocol::SnapshotInfo>> CreateSnapshot(std::string name = "s") {
    return Projects(second_).CreateSnapshot(root_, project_, {std::move(name)});
  }
  [[nodiscard]] SectorNumber GetEpochSector(size_t index = 0) const {
    return GetEpochAddresses(first_.GetSuperblock()).at(index).sector;
  }
  Task<> CreateFilesUntil(const bool* is_stopped, size_t thread) {
    for (size_t index = 0; !*is_stopped; ++index) {
      CHECK(co_await first_.MakeNode(root_, {project_, fmt::format("{}-{}", thread, index)},
                                     S_IFREG | 0644));
    }
  }

  InodeId project_;
};
INSTANTIATE_TEST_SUITE_P(Fencing, CutTest, testing::Values(false), GetFencingModeName);

TEST_P(CutTest, CommitThatIsDelayedPastTheCutBelongsToTheNextEpoch) {
  const EntryName entry = GetEntry("p/file");
  InterceptFirst(
      [&](const LunCommand& command, CommandPlan& plan) { plan.is_held = IsCommit(command); });
  const auto unlink = world_.Start(process_, first_.Unlink(root_, entry));
  world_.RunFor(100ms);
  const Instant start = world_.Now();
  ASSERT_OK(Run(CreateSnapshot()));
  EXPECT_LT(world_.Now() - start, 1s);
  Heal();
  ASSERT_OK(unlink->value());
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

TEST_P(CutTest, DeferredIntentsEndWithTheirEpoch) {
  for (size_t index = 0; index < 2; ++index) {
    WriteFile("p/tile.tmp", "data");
    MovePath("p/tile.tmp", "p/tile");
  }
  RemoveFile("p/tile");
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/new.tmp"), 0644, O_WRONLY)).value();
  WriteFile("p/tile.tmp", "data");
  ASSERT_OK(Run(CreateSnapshot()));
  MovePath("p/tile.tmp", "p/tile");
  ASSERT_OK(Run(Append(first_, file.handle, "late")));
  ASSERT_OK(Run(first_.Sync(file.handle)));
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"),
            (Tree{{"file", "old"}, {"new.tmp", ""}, {"tile.tmp", "data"}}));
}

TEST_P(CutTest, BusyJournalIsSealed) {
  bool is_stopped = false;
  constexpr size_t kThreadCount = 8;
  std::vector<Task<>> threads;
  threads.reserve(kThreadCount);
  for (size_t thread = 0; thread < kThreadCount; ++thread) {
    threads.push_back(CreateFilesUntil(&is_stopped, thread));
  }
  const auto is_done = world_.Start(process_, WhenAll(std::move(threads)));
  world_.RunFor(10ms);
  // Each of the creator's commands takes longer than the interval between two commits.
  lun_.SetInterceptor([](const LunCommand& command, CommandPlan& plan) {
    plan.reply_delay += command.initiator == "second" ? 10ms : 0ms;
  });
  const Instant start = world_.Now();
  EXPECT_THAT(Run(CreateSnapshot()), Succeeds());
  EXPECT_LT(world_.Now() - start, 1s);
  is_stopped = true;
  ASSERT_TRUE(world_.RunUntil([&] { return is_done->has_value(); }, kLeasePeriod));
}

TEST_P(CutTest, PeerFinishesTheCutOfAStalledCreator) {
  // The creator stalls before it clears `is_sealing`.
  size_t write_count = 0;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    write_count += command.initiator == "second" && command.sector == GetEpochSector() &&
                   command.kind == Command::Kind::kCompareAndWrite;
    plan.is_held = command.initiator == "second" && write_count > 1;
  });
  const auto creation = world_.Start(process_, CreateSnapshot());
  world_.RunFor(500ms);
  const Instant start = world_.Now();
  WriteFile("p/file", "new");
  EXPECT_LT(world_.Now() - start, 500ms);
  const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
  const RecordAddress address = GetEpochAddresses(first_.GetSuperblock()).front();
  EXPECT_FALSE(view.ReadRecord<EpochRecord>(address).value().is_sealing);
  Heal();
  ASSERT_OK(creation->value());
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

TEST_P(CutTest, JournalThatCannotBeSealedCancelsTheCut) {
  // `first_` has mounted first.
  const SectorNumber journal = first_.GetSuperblock().GetJournalAddress(kFirstIncarnation).sector;
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.initiator == "second" && command.sector == journal &&
        command.kind == Command::Kind::kCompareAndWrite) {
      plan.is_refused = true;
    }
  });
  TakeBranchCounts();
  EXPECT_FALSE(Run(CreateSnapshot()));
  EXPECT_GT(TakeBranchCounts()["snapshot.cut_cancelled"], 0);
  EXPECT_THAT(ListSnapshotNames("p"), testing::IsEmpty());
  WriteFile("p/file", "new");
  Heal();
  ASSERT_OK(Run(CreateSnapshot()));
  RemoveFile("p/file");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "new"}}));
}

TEST_P(CutTest, BackupOfTheEpochRecordKeepsSnapshotsIntact) {
  ASSERT_OK(Run(CreateSnapshot()));
  lun_.GetStore().FlipBit(GetEpochSector(), 0);
  WriteFile("p/file", "new");
  EXPECT_EQ(RunForErrno(CreateSnapshot("later")), EIO);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

// Bug 2340.
class UnreadableSlotCutTest : public CutTest {
 protected:
  ~UnreadableSlotCutTest() override { process_.Crash(); }

  static void RefuseSector(const LunCommand& command, CommandPlan& plan, SectorNumber sector) {
    if (sector >= command.sector && sector < command.sector + command.data.size() / kSectorSize) {
      plan.is_refused = true;
      plan.refused_sector_offset = sector - command.sector;
    }
  }
  [[nodiscard]] SectorNumber GetBackupSector(SlotIndex slot) const {
    return GetSlotBackupAddress(first_.GetSuperblock(), slot).sector;
  }
  // As a node of release 0.4.0 does if the device refuses the backup.
  void MountWithoutBackup(Filesystem& node, SlotIndex slot) {
    const Sector image = lun_.GetStore().ReadSector(GetBackupSector(slot));
    ASSERT_OK(Run(node.Mount()));
    lun_.GetStore().Write(GetBackupSector(slot), image);
    world_.RunFor(2 * first_.GetSuperblock().GetHeartbeatInterval());
  }
  void RefuseBackupWrites(SlotIndex slot) {
    lun_.SetInterceptor([=, this](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kCompareAndWrite) {
        RefuseSector(command, plan, GetBackupSector(slot));
      }
    });
  }
  // During its first cut, the creator cannot read `slot`, and `refusal_count` reads of the backup
  // fail. Returns the number of cancelled cuts.
  uint64_t CreateDuringRefusals(const std::string& name, SlotIndex slot, size_t refusal_count = 0) {
    size_t write_count = 0;
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      write_count +=
          command.sector == GetEpochSector(1) && command.kind == Command::Kind::kCompareAndWrite;
      if (write_count == 1 && command.initiator == "second" &&
          command.kind == Command::Kind::kRead) {
        RefuseSector(command, plan, Superblock::GetSlotAddress(slot).sector);
        if (command.sector == GetBackupSector(slot) && refusal_count > 0) {
          --refusal_count;
          plan.is_refused = true;
        }
      }
    });
    TakeBranchCounts();
    EXPECT_THAT(Run(CreateSnapshot(name)), Succeeds());
    Heal();
    return TakeBranchCounts()["snapshot.cut_cancelled"];
  }

  SimulatedDevice third_device_{lun_, process_, "third"};
  Filesystem third_{process_, third_device_, process_, "third"};
};
INSTANTIATE_TEST_SUITE_P(Fencing, UnreadableSlotCutTest, testing::Values(false),
                         GetFencingModeName);

TEST_P(UnreadableSlotCutTest, OwnerIsSealedIfTheBackupIsBrieflyUnreadable) {
  for (size_t refusal_count = 0; refusal_count < 4; ++refusal_count) {
    const std::string name = std::to_string(refusal_count);
    WriteFile("p/file", "old");
    CreateDuringRefusals(name, SlotIndex(0), refusal_count);
    WriteFile("p/file", "new");
    EXPECT_EQ(ReadSnapshotTree("p/.snapshots/" + name), (Tree{{"file", "old"}})) << name;
  }
}

TEST_P(UnreadableSlotCutTest, OwnerIsSealedIfTheBackupNamesItsPredecessor) {
  ASSERT_OK(Run(first_.Unmount()));
  MountWithoutBackup(first_, SlotIndex(0));
  CreateDuringRefusals("s", SlotIndex(0));
  WriteFile("p/file", "new");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

TEST_P(UnreadableSlotCutTest, NodeKeepsNoSlotWhoseBackupIsRefused) {
  ASSERT_OK(Run(first_.Unmount()));
  RefuseBackupWrites(SlotIndex(0));
  TakeBranchCounts();
  ASSERT_OK(Run(first_.Mount()));
  EXPECT_EQ(TakeBranchCounts()["join.slot_without_backup_freed"], 1);
  const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
  EXPECT_EQ(view.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value().state,
            SlotState::kFree);
  // The creator joins later, and never reads that slot.
  lun_.SetInterceptor([](const LunCommand& command, CommandPlan& plan) {
    if (command.initiator == "third") {
      RefuseSector(command, plan, Superblock::GetSlotAddress(SlotIndex(0)).sector);
    }
  });
  ASSERT_OK(Run(third_.Mount()));
  ASSERT_OK(Run(Projects(third_).CreateSnapshot(root_, project_, {"s"})));
  Heal();
  WriteFile("p/file", "new");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

TEST_P(UnreadableSlotCutTest, MountFailsWhileEveryBackupIsRefused) {
  lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
    for (SlotIndex slot(2); slot.GetValue() < first_.GetSuperblock().slot_count; ++slot) {
      RefuseSector(command, plan, GetBackupSector(slot));
    }
  });
  EXPECT_EQ(RunForErrno(third_.Mount()), EIO);
  Heal();
  EXPECT_THAT(Run(third_.Mount()), Succeeds());
}

// A node of release 0.4.0 leaves only this trace on a full volume, if its backup is refused.
TEST_P(UnreadableSlotCutTest, RequestListShowsThatTheSlotIsUsed) {
  const Superblock& superblock = first_.GetSuperblock();
  const RecordAddress address = superblock.GetRequestListAddress(SlotIndex(2));
  const Bytes body = EncodeBody(RequestList{.holder = kFirstIncarnation, .generation = 1});
  lun_.GetStore().Write(address.sector,
                        EncodePlainRecord(address, body, superblock.volume_key, /*nonce=*/1));
  EXPECT_EQ(CreateDuringRefusals("s", SlotIndex(2)), 1);
}

TEST_P(UnreadableSlotCutTest, SlotWithoutABackupCancelsTheCutUnlessItIsUnused) {
  EXPECT_EQ(CreateDuringRefusals("unused", SlotIndex(2)), 0);
  MountWithoutBackup(third_, SlotIndex(2));
  EXPECT_EQ(CreateDuringRefusals("used", SlotIndex(2)), 1);
  ASSERT_OK(TryWriteFile(third_, "p/file", "new"));
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/used"), (Tree{{"file", "old"}}));
}

}  // namespace
}  // namespace diskbound
