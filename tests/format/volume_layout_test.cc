// The addresses and sizes of the volume-level records.
#include "format/event_records.h"
#include "format/reserved_records.h"
#include "format/scrub_records.h"
#include "format/slot_area.h"
#include "format/test_volume.h"
#include "tools/admin/convert_superblock.h"
#include "tools/admin/labels.h"

namespace diskbound::frozen {
namespace {

TEST(JournalTableTest, IsAPermutationWhoseRunsCoverExactlyTheUsedJournals) {
  constexpr SectorNumber kFirstSector(1000);
  for (const uint32_t capacity : {2, 3, 4, 64, 131, 200, 333}) {
    for (const uint32_t first_spread : {0U, 1U, 7U, capacity / 2, capacity - 1, capacity}) {
      SCOPED_TRACE(fmt::format("capacity {}, first_spread {}", capacity, first_spread));
      const JournalTable table(kFirstSector, capacity, Incarnation(first_spread));
      std::multiset<SectorNumber> expected;
      for (Incarnation owner = kFirstIncarnation; owner < Incarnation(capacity); ++owner) {
        const SectorNumber sector = table.GetSector(owner);
        ASSERT_LT(sector - kFirstSector, capacity);
        ASSERT_EQ(table.GetOwner(sector), owner);
        if (std::min(owner.GetValue(), capacity - owner.GetValue()) < first_spread) {
          ASSERT_EQ(sector, kFirstSector + owner.GetValue());
        }
        expected.insert(sector);
        std::multiset<SectorNumber> listed;
        for (const SectorRun& run : table.ListRuns(owner + 1)) {
          for (uint64_t index = 0; index < run.count; ++index) {
            listed.insert(run.first + index);
          }
        }
        ASSERT_EQ(listed, expected);
      }
    }
  }
}

TEST(JournalTableTest, ConsecutiveJournalsAndTheirBackupsShareNoPageOf32KiB) {
  constexpr uint64_t kPageSectorCount = 64;
  for (const uint32_t capacity : {262'144, 16'000'000}) {
    for (const Incarnation first : {kFirstIncarnation, Incarnation(5001)}) {
      const Superblock superblock = {.journal_capacity = capacity,
                                     .first_spread_incarnation = first};
      std::set<uint64_t> pages;
      for (Incarnation owner = first + 700; owner < first + 1724; ++owner) {
        pages.insert(superblock.GetJournalAddress(owner).sector.GetValue() / kPageSectorCount);
        pages.insert(superblock.GetJournalBackupAddress(owner).value().sector.GetValue() /
                     kPageSectorCount);
      }
      EXPECT_EQ(pages.size(), 2048);
    }
  }
}

TEST(VolumeLayoutTest, UpgradeFindsABackupAreaForEverySizeOfThePadding) {
  for (const uint32_t version : {1, 2}) {
    for (uint32_t capacity = 40'000; capacity < 42'048; ++capacity) {
      for (const Incarnation next : {kFirstIncarnation, Incarnation(capacity)}) {
        const Superblock previous = {
            .format_version = version,
            .region_capacity = 1,
            .journal_capacity = capacity,
            .key_table_layout = version == 1 ? KeyTableLayout::kNone : KeyTableLayout::kContiguous};
        const Superblock current =
            DecodeSuperblock(EncodeSuperblock(ConvertSuperblock(previous, next).value())).value();
        ASSERT_EQ(current.GetJournalTableSector(), previous.GetJournalTableSector());
        ASSERT_EQ(current.GetFirstBlock(0), previous.GetFirstBlock(0));
        ASSERT_GE(current.event_record_count, 4);
        const auto contains_area = [&](SectorNumber first, SectorNumber end) {
          return current.backup_area_sector >= first &&
                 current.backup_area_sector + kBackupAreaSectorCount <= end;
        };
        const SlotIndex last(current.slot_count - 1);
        ASSERT_TRUE(
            contains_area(current.GetPaddingSector(), GetSecondCopySector(current)) ||
            contains_area(
                GetEventRecordAddress(current, last, current.event_record_count - 1).sector + 1,
                current.GetOpenListAddress(last, current.open_record_count).sector));
      }
    }
  }
}

template <typename Body>
size_t MeasureEncoding(const Body& value) {
  const Bytes body = EncodeBody(value);
  EXPECT_LE(body.size(), kRecordCapacity);
  EXPECT_EQ(EncodeBody(DecodeBody<Body>(body).value()), body);
  return body.size();
}

// Only trailing zeros are omitted, so each value sets its last field and fills its lists.
TEST(VolumeLayoutTest, LargestEncodingsFitInARecord) {
  Slot slot = {.node_name = std::string(kMaxNodeNameSize, 'n'),
               .call_counter_state = CallCounterState::kNoPerfEvents,
               .orphan_appends = {UINT32_MAX, UINT64_MAX},
               .move_number = UINT32_MAX,
               .pending_frees = {UINT32_MAX, UINT32_MAX},
               .min_lock_epoch = UINT32_MAX};
  slot.open_inodes.resize(Slot::kMaxOpenInodeCount);
  EXPECT_EQ(MeasureEncoding(slot), 465);
  EXPECT_EQ(MeasureEncoding(SlotBackup{slot}), 465);
  EXPECT_EQ(MeasureEncoding(VolumeRecord{.additional_lun_count = UINT16_MAX}), 25);
  EXPECT_EQ(MeasureEncoding(SizeLabel{UINT64_MAX}), 9);
  EpochRecord epoch_record;
  epoch_record.deleted_day.project_bits.fill(UINT8_MAX);
  EXPECT_EQ(MeasureEncoding(epoch_record), 87);
  epoch_record.pending_recounts.project_bits.fill(UINT8_MAX);
  EXPECT_EQ(MeasureEncoding(epoch_record), 123);
  epoch_record.reserved_project_bits.fill(UINT8_MAX);
  EXPECT_EQ(MeasureEncoding(epoch_record), 155);
  EXPECT_EQ(
      MeasureEncoding(ScrubResult{.path_hash = UINT64_MAX,
                                  .position = std::string(ScrubResult::kMaxPositionSize, 'p')}),
      314);
  RegionSummary summary;
  summary.full_bits.fill(UINT8_MAX);
  EXPECT_EQ(MeasureEncoding(summary), 449);
  const NodeEvent event = {.message = std::string(NodeEvent::kMaxMessageSize, 'm')};
  EXPECT_EQ(MeasureEncoding(EventList{.node_name = slot.node_name, .events = {event}}), 339);
  EXPECT_EQ(MeasureEncoding(NodeReport{.release = std::string(NodeReport::kMaxReleaseSize, 'r'),
                                       .options = std::string(NodeReport::kMaxOptionsSize, 'o'),
                                       .last_error = event}),
            464);
}

class AdjacentDamageTest : public FencingModeTest {
 protected:
  void Format(FormatOptions options) {
    options.force = true;
    options.pool_record_count = options.orphan_record_count = 4;
    ASSERT_OK(volume.RunTool([&](auto&... tool) { return FormatVolume(tool..., options); }));
  }
  void RefuseRange(SectorNumber first, uint64_t count) {
    std::set<SectorNumber> sectors;
    for (uint64_t index = 0; index < count; ++index) {
      sectors.insert(first + index);
    }
    volume.RefuseSectors(sectors);
  }

  TestVolume volume{SectorStore(1 << 19), {.has_reservations = GetParam()}};
  const FileContents files = {{"file", "contents"}};
};

// Bug 1506.
TEST_P(AdjacentDamageTest, BadPhysicalSectorFailsTheCommitOfOnlyOneNode) {
  Format({.slot_count = 16, .journal_capacity = 16'384});
  std::vector<std::unique_ptr<TestNode>> nodes;
  std::vector<InodeId> ids;
  const Credentials caller;
  for (int index = 0; index < 8; ++index) {
    TestNode& node = *nodes.emplace_back(volume.StartNode(fmt::to_string(index)));
    node.Run(node.filesystem.Mount());
    const EntryName entry = {volume.GetSuperblock().GetRootInode(), fmt::to_string(index)};
    node.Run(WriteRootFile(node.filesystem, entry.name, "synced"));
    ids.push_back(node.Run(node.filesystem.Lookup(caller, entry)).id);
  }
  const SectorNumber sector = volume.GetSuperblock().GetJournalAddress(Incarnation(4)).sector;
  RefuseRange(GetFirstSector(GetContainingBlock(sector)), kSectorsPerBlock);
  const AttributeChanges changes = {.mode = 0600};
  for (size_t index = 0; index < nodes.size(); ++index) {
    TestNode& node = *nodes[index];
    const auto result =
        volume.world.Run(node.process, node.filesystem.SetAttributes(caller, ids[index], changes));
    EXPECT_EQ(result.has_value(), index != 3) << "node " << index;
  }
}

// A host adapter repeats commands, so a refusal does not prove that the commit has failed.
TEST_P(AdjacentDamageTest, CommitThatLandedBeforeItsJournalFailedIsNeverUndone) {
  Format({.slot_count = 8, .journal_capacity = 16'384});
  const Superblock superblock = volume.GetSuperblock();
  const auto owner = volume.StartNode("owner");
  const auto peer = volume.StartNode("peer");
  owner->Run(owner->filesystem.Mount());
  peer->Run(peer->filesystem.Mount());
  owner->Run(WriteRootFile(owner->filesystem, "file", "synced"));
  const Credentials caller;
  const EntryName entry = {superblock.GetRootInode(), "file"};
  const InodeId id = owner->Run(owner->filesystem.Lookup(caller, entry)).id;
  volume.world.RunFor(superblock.lease_period);
  const SectorNumber sector = superblock.GetJournalAddress(kFirstIncarnation).sector;
  bool has_landed = false;
  volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == sector && command.kind == Command::Kind::kCompareAndWrite &&
        !std::exchange(has_landed, true)) {
      volume.lun.GetStore().Write(sector, command.data);
    }
    plan.is_refused = has_landed && command.sector == sector;
  });
  const AttributeChanges changes = {.mode = 0600};
  ASSERT_FALSE(
      volume.world.Run(owner->process, owner->filesystem.SetAttributes(caller, id, changes)));
  volume.world.RunFor(superblock.lease_period);
  const auto during = volume.world.Run(peer->process, peer->filesystem.Lookup(caller, entry));
  EXPECT_TRUE(HasErrorCode(during, EIO) || during.value().mode == (S_IFREG | 0600));
  volume.RefuseSectors({});
  EXPECT_EQ(peer->Run(peer->filesystem.Lookup(caller, entry)).mode, S_IFREG | 0600);
}

// Bug 1507.
TEST_P(AdjacentDamageTest, NodeMountsAndReadsWithoutTheFirstStrip) {
  FormatOptions options = {.slot_count = 8, .journal_capacity = 64};
  for (const bool has_padding : {true, false}) {
    Format(options);
    const Superblock superblock = volume.GetSuperblock();
    ASSERT_EQ(superblock.backup_area_sector >= superblock.GetPaddingSector(), has_padding);
    ASSERT_OK(volume.MountAndRead(files));
    for (const uint64_t strip_bytes : {64 << 10, 128 << 10}) {
      RefuseRange(kSuperblockSector, strip_bytes / kSectorSize);
      const Result<FileContents> contents = volume.MountAndRead();
      ASSERT_OK(contents);
      EXPECT_EQ(*contents, files);
    }
    volume.RefuseSectors({});
    ASSERT_OK(volume.MountAndRead({{"new", "new"}}));
    volume.ExpectNoProblem();
    options.journal_capacity =
        64 + (GetSecondCopySector(superblock) - superblock.GetPaddingSector());
  }
}

TEST_P(AdjacentDamageTest, JoinSurvivesAPeersFillerInItsJournal) {
  Format({.slot_count = 8, .journal_capacity = 16'384});
  const Superblock superblock = volume.GetSuperblock();
  SectorStore& store = volume.lun.GetStore();
  const SectorNumber sector = superblock.GetJournalAddress(kFirstIncarnation).sector;
  store.Write(sector, Sector());
  volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan&) {
    if (command.sector == sector && command.kind == Command::Kind::kCompareAndWrite &&
        store.ReadSector(sector) == Sector()) {
      store.Write(sector, kJournalFiller);
    }
  });
  ASSERT_OK(volume.MountAndRead());
  const Incarnation next =
      volume.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value().next_incarnation;
  for (Incarnation owner = next; owner < next + kPreallocatedJournalCount; ++owner) {
    ASSERT_EQ(store.ReadSector(superblock.GetJournalAddress(owner).sector), kJournalFiller);
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, AdjacentDamageTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound::frozen
