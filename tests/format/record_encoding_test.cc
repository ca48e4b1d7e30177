// Records and blocks decode to the values that were encoded.
#include <gtest/gtest.h>

#include "format/attachments.h"
#include "format/body_difference.h"
#include "format/format2_inode.h"
#include "format/node_records.h"

namespace diskbound {
namespace {

RecordImage EncodeAndDecode(const RecordImage& image) {
  constexpr uint64_t kVolumeKey = 7;
  constexpr SectorNumber kSector(16);
  return DecodeRecord(EncodeRecord(image, kVolumeKey, kSector), kVolumeKey, kSector).value();
}

// Each field that format 2 has is different from the others.
Inode MakeFormat2File() {
  return {.mode = S_IFREG | S_ISUID | S_IRUSR,
          .uid = 1,
          .gid = 2,
          .link_count = 3,
          .loss_epoch = 4,
          .size = kMaxFileSize,
          .block_count = 5,
          .access_time = INT64_MIN,
          .modification_time = -6,
          .change_time = INT64_MAX,
          .writer = Incarnation(7),
          .lock_epoch = 8,
          .parent = {BlockNumber(9), 10},
          .extended_attributes = {BlockNumber(11), 12},
          .file_locks = {BlockNumber(13), 14},
          .extents = {{.block = BlockNumber(15), .block_count = 16, .height = 17, .checksum = 18},
                      {.file_block = kMaxFileSize / kBlockSize - 1}},
          .reclaim_cursor = {19, 0},
          .creator = Incarnation(20),
          .creator_report_number = 21,
          .deferred_sequence = 22};
}

TEST(RecordEncodingTest, InodeKeepsEveryField) {
  Inode inode = MakeFormat2File();
  inode.extents.front().birth_epoch = 23;
  inode.stem_hash = 0xabcdef;
  inode.name_hash = 0xfedcba;
  inode.size_change_count = 24;
  inode.access_control_list = {BlockNumber(25), 26};
  inode.birth_epoch = 27;
  inode.project = 28;
  inode.former_project = 29;
  inode.former_epoch = 30;
  for (bool Inode::* const flag :
       {&Inode::has_lost_writes, &Inode::has_aborted_intent, &Inode::has_contents_mark,
        &Inode::has_committed_entry_intent, &Inode::predates_format3,
        &Inode::uses_second_deferred_body, &Inode::is_append_lock, &Inode::is_immutable,
        &Inode::is_append_only, &Inode::identifies_entry, &Inode::has_inline_data}) {
    Inode expected = inode;
    expected.*flag = true;
    expected.inline_data_checksum = expected.has_inline_data ? 31 : 0;
    EXPECT_EQ(DecodeBody<Inode>(EncodeBody(expected)), expected);
  }
}

TEST(RecordEncodingTest, Format2ParentBecomesAParentAMarkOrPinLinks) {
  const Inode file = MakeFormat2File();
  const Inode directory = {.mode = S_IFDIR, .parent = file.parent};
  const Inode orphan = {.mode = S_IFREG, .pin_links = {SectorNumber(1), BlockNumber(2)}};
  const Inode unmarked = {.mode = S_IFREG, .link_count = 1};
  for (Inode expected : {file, directory, orphan, unmarked}) {
    const Bytes body = EncodeBody(Format2Inode{expected});
    const RecordImage image = EncodeAndDecode({.body = body, .previous_body = body});
    expected.has_contents_mark = expected == file;
    expected.predates_format3 = true;
    EXPECT_EQ(DecodeBody<Inode>(image.body), expected);
    EXPECT_EQ(image.previous_body, image.body);
  }
}

TEST(RecordEncodingTest, IntentKeepsEachTag) {
  for (const VersionTag tag : {VersionTag(), VersionTag{1, BlockNumber(2)}}) {
    for (const VersionTag previous_tag : {VersionTag(), VersionTag{3, BlockNumber(4)}}) {
      const RecordImage image = EncodeAndDecode({.body = EncodeBody(Inode()),
                                                 .previous_body = EncodeBody(MakeFormat2File()),
                                                 .tag = tag,
                                                 .previous_tag = previous_tag});
      EXPECT_EQ(image.previous_body, EncodeBody(MakeFormat2File()));
      EXPECT_EQ(image.tag, tag);
      EXPECT_EQ(image.previous_tag, previous_tag);
    }
  }
}

TEST(RecordEncodingTest, PatchesRestoreBodiesOfAnySize) {
  constexpr auto kSizes = std::to_array<size_t>({1, 2, 5, 255, 256, 257, 259, kRecordCapacity});
  constexpr auto kType = static_cast<uint8_t>(RecordType::kInode);
  for (const size_t size : kSizes) {
    for (const size_t previous_size : kSizes) {
      for (size_t stride = 1; stride <= previous_size; ++stride) {
        const Bytes body(size, kType);
        Bytes previous(previous_size, kType);
        for (size_t offset = stride; offset < previous_size; offset += stride) {
          previous[offset] = 0;
        }
        const BodyDifference difference = ComputeDifference(body, previous);
        ASSERT_TRUE(difference.is_patch_list);
        ASSERT_EQ(RestorePreviousBody(body, difference), previous);
      }
    }
  }
}

TEST(RecordEncodingTest, PatchBeyondEitherInputIsInvalid) {
  for (const Bytes& patches : {Bytes{0}, Bytes{3, 0}, Bytes{0, 2, 9}, Bytes{2, 1, 9, 1, 0}}) {
    EXPECT_EQ(RestorePreviousBody({1, 2}, {.is_patch_list = true, .bytes = patches}), std::nullopt);
  }
}

TEST(RecordEncodingTest, JournalKeepsItsEpochAndUsageDeltas) {
  const Journal journal = {.epoch = 1, .usage_deltas = {{{2, -3, 4}, {5, 6, -7}}}};
  const Journal decoded = DecodeBody<Journal>(EncodeBody(journal)).value();
  EXPECT_EQ(decoded.epoch, journal.epoch);
  EXPECT_EQ(decoded.usage_deltas, journal.usage_deltas);
}

TEST(RecordEncodingTest, ExtentNodeKeepsBirthEpochs) {
  const ExtentNode node = {.entries = {{.height = 1, .birth_epoch = 2}, {.height = 1}},
                           .birth_epoch = 3};
  const ExtentNode decoded = DecodeBlock<ExtentNode>(EncodeBlock(node).value()).value();
  EXPECT_EQ(decoded.entries, node.entries);
  EXPECT_EQ(decoded.birth_epoch, node.birth_epoch);
}

TEST(RecordEncodingTest, LockListKeepsRepeatedRanges) {
  using LockList = AttachmentContents<NodeLock>;
  const LockRange shared = {LockKind::kFlock, LockMode::kShared};
  const LockList list = {{{Incarnation(1), shared},
                          {Incarnation(2), shared},
                          {Incarnation(2), {LockKind::kFcntl, LockMode::kExclusive, 3, 4}},
                          {Incarnation(5), shared}}};
  EXPECT_EQ(DecodeBlock<LockList>(EncodeBlock(list).value()).value().entries, list.entries);
}

}  // namespace
}  // namespace diskbound
