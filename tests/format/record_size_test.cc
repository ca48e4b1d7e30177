// The largest encoding of each record type, with its largest intent, fits in a sector.
#include <gtest/gtest.h>

#include "format/attachments.h"
#include "format/format2_inode.h"
#include "format/slot_area.h"
#include "format/space_records.h"

namespace diskbound {
namespace {

// The offsets of files below 64 GiB have 3 bytes.
constexpr uint64_t kMaxShortOffset = (1 << 24) - 1;
constexpr uint64_t kMaxOffset = (uint64_t{1} << 48) - 1;

// Sets every byte of each of `fields` to `byte`.
template <typename... Fields>
void FillFields(uint8_t byte, Fields&... fields) {
  (std::ranges::fill(std::as_writable_bytes(std::span(&fields, 1)), std::byte{byte}), ...);
}

// The fields that a commit of data or a truncation with other attributes can change.
void FillContentFields(uint8_t byte, Inode& inode) {
  FillFields(byte, inode.uid, inode.gid, inode.loss_epoch, inode.size, inode.block_count,
             inode.access_time, inode.modification_time, inode.change_time, inode.writer,
             inode.lock_epoch, inode.deferred_sequence, inode.size_change_count);
  inode.mode = S_IFREG | (byte * 0x101 & ALLPERMS);
  // One flag in each byte.
  inode.has_lost_writes = inode.identifies_entry = byte % 2 == 0;
}

void FillOtherFields(uint8_t byte, Inode& inode) {
  FillFields(byte, inode.creator, inode.creator_report_number, inode.birth_epoch, inode.link_count,
             inode.parent, inode.extended_attributes, inode.file_locks, inode.access_control_list,
             inode.stem_hash, inode.name_hash, inode.project, inode.former_project,
             inode.former_epoch);
}

Extent MakeFilledExtent(uint8_t byte, uint64_t max_offset, bool has_birth_epoch) {
  Extent extent = {.birth_epoch = has_birth_epoch ? byte * 0x01010101U : 0};
  FillFields(byte, extent.file_block, extent.block, extent.block_count, extent.height,
             extent.checksum);
  extent.file_block &= max_offset;
  return extent;
}

std::vector<Extent> MakeLargestRoot(const Extent& extent) {
  std::vector<Extent> root;
  while (FitsInInode(root)) {
    root.push_back(extent);
  }
  root.pop_back();
  return root;
}

// It has the largest root that format 2, a staging inode or a repair can store.
Inode MakeLargestInode() {
  Inode inode;
  FillContentFields(0x11, inode);
  FillOtherFields(0x11, inode);
  inode.extents.assign(Inode::kMaxExtentCount,
                       MakeFilledExtent(0x11, kMaxOffset, /*has_birth_epoch=*/false));
  return inode;
}

int CountSpareBytes(const RecordImage& image) {
  return static_cast<int>(kRecordCapacity) - static_cast<int>(GetPayloadSize(image));
}

int CountSpareBytesOfBody(const auto& value) {
  return CountSpareBytes({.body = EncodeBody(value)});
}

int CountSpareBytesOfTaggedIntent(const auto& previous, const auto& next) {
  return CountSpareBytes({.body = EncodeBody(next),
                          .previous_body = EncodeBody(previous),
                          .tag = {.epoch = 2},
                          .previous_tag = {.epoch = 1}});
}

TEST(RecordSizeTest, InodeWithNewExtentsFits) {
  const Inode previous = MakeLargestInode();
  Inode next = previous;
  FillContentFields(0x22, next);
  int min_spare_size = INT_MAX;
  for (uint64_t max_offset = kMaxOffset; max_offset != 0; max_offset >>= CHAR_BIT) {
    for (const bool has_birth_epoch : {false, true}) {
      next.extents = MakeLargestRoot(MakeFilledExtent(0x22, max_offset, has_birth_epoch));
      EXPECT_GE(next.extents.size(), 3);
      min_spare_size = std::min(min_spare_size, CountSpareBytesOfTaggedIntent(previous, next));
    }
  }
  // docs/internals/format.md states this figure.
  EXPECT_EQ(min_spare_size, 8);
}

TEST(RecordSizeTest, FileBelow64GiBHasFiveExtentsInItsInode) {
  EXPECT_EQ(MakeLargestRoot({.file_block = kMaxShortOffset}).size(), 5);
  EXPECT_EQ(MakeLargestRoot({.file_block = kMaxShortOffset + 1}).size(), 4);
}

TEST(RecordSizeTest, InodeWithUnchangedExtentsFitsAnyChange) {
  const Inode previous = MakeLargestInode();
  Inode next = previous;
  FillContentFields(0x22, next);
  FillOtherFields(0x22, next);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(previous, next), 0);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(previous, Inode()), 0);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(previous, Tombstone()), 0);
}

TEST(RecordSizeTest, StagingInodeFitsAnyRoot) {
  Inode previous = {.extents = MakeLargestInode().extents};
  Inode next = {.extents =
                    std::vector(Inode::kMaxExtentCount,
                                MakeFilledExtent(0x22, kMaxOffset, /*has_birth_epoch=*/true))};
  FillFields(0x11, previous.pin_links);
  FillFields(0x22, next.pin_links);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(previous, next), 0);
}

TEST(RecordSizeTest, OrphanFitsTheCursorOfTheHighestTree) {
  // A tree of 2^48 blocks whose nodes have 2 entries.
  constexpr size_t kMaxCursorSize = 48;
  Inode previous = MakeLargestInode();
  Inode next = previous;
  previous.reclaim_cursor.assign(kMaxCursorSize, 1);
  next.reclaim_cursor.assign(kMaxCursorSize, 2);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(previous, next), 0);
}

TEST(RecordSizeTest, RemovedTreeFitsAllApprovals) {
  constexpr size_t kMaxCursorSize = 48;
  Inode linked = MakeLargestInode();
  linked.mode = S_IFDIR;
  linked.extents.clear();
  Inode removed = linked;
  removed.link_count = 0;
  removed.is_removed_tree = true;
  FillFields(0x22, removed.change_time, removed.former_project, removed.former_epoch,
             removed.removal.step_count, removed.removal.uid);
  removed.removal.approved_hashes.assign(TreeRemoval::kMaxHashCount, UINT64_MAX);
  EXPECT_GE(CountSpareBytesOfTaggedIntent(linked, removed), 0);
  Inode spilled = linked;
  FillFields(0x33, spilled.parent);
  spilled.stem_hash = spilled.name_hash = 0x333333;
  EXPECT_GE(CountSpareBytesOfTaggedIntent(removed, spilled), 0);
  removed.removal.cursor.assign(kMaxCursorSize, 1);
  Inode finished = removed;
  finished.removal = {.is_finished = true};
  EXPECT_GE(CountSpareBytesOfTaggedIntent(removed, finished), 0);
}

TEST(RecordSizeTest, FullLeafFitsItsSplit) {
  const auto make_leaf = [](size_t size) {
    LeafBucket leaf = {{{.name = std::string(NAME_MAX, 'a')}, {}}};
    leaf.entries.back().name.assign(size - EncodeBody(leaf).size(), 'b');
    return leaf;
  };
  InteriorBucket interior;
  FillFields(0x11, interior.children);
  EXPECT_TRUE(FitsInRecord(EncodeBody(interior), EncodeBody(make_leaf(LeafBucket::kMaxBodySize))));
  EXPECT_GE(CountSpareBytesOfTaggedIntent(make_leaf(LeafBucket::kMaxTaggedBodySize), interior), 0);
}

TEST(RecordSizeTest, OtherTransactionalRecordsFitTwice) {
  const RegionMap full_map = RegionMap().set();
  for (const Bytes& body :
       {EncodeBody(DirectoryState()), EncodeBody(AdoptionMarker()), EncodeBody(PinList()),
        EncodeBody(Group()), EncodeBody(Region{.unwritten_groups = full_map}),
        EncodeBody(PoolRecord{.runs = std::vector<BlockRun>(PoolRecord::kMaxRunCount)}),
        EncodeBody(OrphanQueue{std::vector<InodeBlock>(OrphanQueue::kCapacity)})}) {
    const size_t tag_size = HasType<DirectoryState>(body) ? VersionTag::kSize : 0;
    EXPECT_LE(2 * (body.size() + tag_size), kRecordCapacity) << "type " << int{body.front()};
  }
}

TEST(RecordSizeTest, FullJournalFitsAnEpochAndAUsageDeltaPerOmittedRun) {
  Journal journal = {.uncommitted_offsets = std::vector<uint32_t>(OffsetList::kMaxFixedCount),
                     .consumed_runs = std::vector<BlockRun>(Journal::kMaxConsumedRunCount),
                     .orphans = std::vector<InodeBlock>(Journal::kMaxOrphanCount),
                     .epoch = UINT32_MAX};
  EXPECT_GE(CountSpareBytesOfBody(journal), 0);
  for (UsageDelta& delta : journal.usage_deltas) {
    FillFields(0x11, delta);
    journal.consumed_runs.pop_back();
    EXPECT_GE(CountSpareBytesOfBody(journal), 0);
    EXPECT_GE(CountSpareBytesOfBody(JournalBackup{journal}), 0);
  }
}

TEST(RecordSizeTest, LockListFitsItsRangesOrAHolderPerSlot) {
  AttachmentContents<NodeLock> distinct;
  for (uint64_t offset = 0; offset < NodeLock::kMaxCount; ++offset) {
    distinct.entries.push_back({.range = {.first_offset = offset}});
  }
  EXPECT_TRUE(EncodeBlock(distinct));
  // Holders from all over the default journal table, and in all slots of the largest volume.
  for (const auto& [holder_count, stride] : {std::pair(512U, 32768U), std::pair(2048U, 127U)}) {
    AttachmentContents<NodeLock> shared;
    for (uint32_t index = 1; index <= holder_count; ++index) {
      shared.entries.push_back({.holder = Incarnation(index * stride)});
    }
    EXPECT_EQ(DecodeBlock<decltype(shared)>(EncodeBlock(shared).value()).value().entries,
              shared.entries);
  }
}

}  // namespace
}  // namespace diskbound
