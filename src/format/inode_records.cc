#include "format/inode_records.h"

#include <algorithm>

namespace diskbound {
namespace {

// From bit 0 on.
constexpr std::array kInodeFlags = {&Inode::has_lost_writes,   &Inode::has_aborted_intent,
                                    &Inode::has_contents_mark, &Inode::has_committed_entry_intent,
                                    &Inode::predates_format3,  &Inode::uses_second_deferred_body,
                                    &Inode::is_append_lock,    &Inode::is_immutable,
                                    &Inode::is_append_only,    &Inode::identifies_entry,
                                    &Inode::has_inline_data,   &Inode::is_copy,
                                    &Inode::is_retention_node, &Inode::is_removed_tree,
                                    &Inode::has_had_links};
using InodeFlagBits = uint16_t;
static_assert(kInodeFlags.size() <= std::numeric_limits<InodeFlagBits>::digits);

void VisitFlags(Encoder& encoder, const Inode& inode) {
  InodeFlagBits bits = 0;
  for (size_t index = 0; index < kInodeFlags.size(); ++index) {
    bits |= inode.*kInodeFlags.at(index) ? 1 << index : 0;
  }
  encoder(bits);
}

void VisitFlags(Decoder& decoder, Inode& inode) {
  InodeFlagBits bits = 0;
  decoder(bits);
  for (bool Inode::* const flag : kInodeFlags) {
    inode.*flag = (bits & 1) != 0;
    bits >>= 1;
  }
  decoder.Require(bits == 0);
}

// Returns the number of bytes that the largest `file_block` of `extents` needs.
uint8_t GetOffsetSize(const std::vector<Extent>& extents) {
  uint64_t max_offset = 0;
  for (const Extent& extent : extents) {
    max_offset = std::max(max_offset, extent.file_block);
  }
  return std::min<size_t>((std::bit_width(max_offset) + 7) / 8, Extent::kMaxOffsetSize);
}

void VisitRoot(auto& archive, std::vector<Extent>& extents) {
  uint8_t count = extents.size();
  CHECK(count == extents.size());
  uint8_t offset_size = GetOffsetSize(extents);
  archive(count, offset_size);
  if constexpr (std::is_same_v<decltype(archive), Decoder&>) {
    archive.Require(offset_size <= Extent::kMaxOffsetSize);
    extents.resize(count);
  }
  for (Extent& extent : extents) {
    extent.Visit(archive, offset_size);
  }
}

// All fields before the root have fixed offsets, so that a change moves none of them.
void VisitInode(auto& archive, Inode& inode) {
  archive(inode.creator, inode.creator_report_number, inode.birth_epoch, inode.extended_attributes,
          inode.file_locks, inode.access_control_list, inode.project, inode.former_project,
          inode.former_epoch, LowBytes{inode.stem_hash, 3}, LowBytes{inode.name_hash, 3},
          inode.link_count);
  VisitFlags(archive, inode);
  // A decoder must have read `mode` and `link_count` before it evaluates what depends on them.
  archive(LowBytes{inode.mode, 2}, inode.uid, inode.gid);
  inode.VisitParentOrPinLinks(archive);
  archive(S_ISREG(inode.mode) ? inode.loss_epoch : inode.device_number, inode.access_time,
          inode.modification_time, inode.change_time, inode.writer, inode.lock_epoch,
          Uint48{inode.deferred_sequence}, inode.size_change_count, inode.size,
          Uint48{inode.block_count});
  if (inode.has_inline_data) {
    archive(inode.inline_data_checksum);
  }
  VisitRoot(archive, inode.extents);
  if (inode.is_retention_node) {
    archive(inode.retention_links);
  }
  if (inode.is_removed_tree) {
    archive(inode.removal);
  }
  archive(TrailingSequence<Bytes>{inode.reclaim_cursor});
}

bool IsRemovedEntry(const DirectoryEntry& entry) {
  return entry.intent.effect == EntryEffect::kRemoved;
}

void SetStoredIndexes(std::vector<DirectoryEntry>& entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index].stored_index = index;
  }
}

}  // namespace

void Inode::Visit(Encoder& encoder) { VisitInode(encoder, *this); }

void Inode::Visit(Decoder& decoder) {
  // One element for each value of Extent::height.
  constexpr size_t kMaxCursorSize = 128;
  VisitInode(decoder, *this);
  decoder.Require(reclaim_cursor.size() <= kMaxCursorSize);
  decoder.Require(!is_removed_tree || (S_ISDIR(mode) && link_count == 0));
  decoder.Require(
      removal.cursor.size() <= kMaxTrieDepth &&
      std::ranges::all_of(removal.cursor, [](uint8_t index) { return index < kSectorsPerBlock; }));
}

void LeafBucket::Visit(Encoder& encoder) {
  auto removed = removed_entries.begin();
  for (const DirectoryEntry& entry : entries) {
    for (; removed != removed_entries.end() && entry.stored_index != DirectoryEntry::kNoIndex &&
           removed->stored_index < entry.stored_index;
         ++removed) {
      encoder(*removed);
    }
    encoder(entry);
  }
  std::for_each(removed, removed_entries.end(), encoder);
}

void LeafBucket::Visit(Decoder& decoder) {
  decoder(TrailingSequence<decltype(entries)>{entries});
  if (std::ranges::any_of(entries, IsRemovedEntry)) {
    SetStoredIndexes(entries);
    std::ranges::copy_if(entries, std::back_inserter(removed_entries), IsRemovedEntry);
    std::erase_if(entries, IsRemovedEntry);
  }
}

void LeafBucket::RemoveInPlace(size_t index, uint32_t epoch) {
  if (removed_entries.empty()) {
    SetStoredIndexes(entries);
  }
  DirectoryEntry entry = std::move(entries.at(index));
  entries.erase(entries.begin() + index);
  entry.intent = {.effect = EntryEffect::kRemoved};
  entry.inode.allocation_id = entry.inode.allocation_id >> 32 << 32 | epoch;
  const auto successor = std::ranges::upper_bound(removed_entries, entry.stored_index, {},
                                                  &DirectoryEntry::stored_index);
  removed_entries.insert(successor, std::move(entry));
}

std::vector<Attachment> ListAttachments(const Inode& inode) {
  std::vector<Attachment> attachments;
  for (Attachment Inode::* const field : kAttachmentFields) {
    if ((inode.*field).block != kNoBlock) {
      attachments.push_back(inode.*field);
    }
  }
  return attachments;
}

bool FitsInInode(const std::vector<Extent>& extents) {
  return extents.size() <= Inode::kMaxExtentCount &&
         EncodeBody(Inode{.extents = extents}).size() <=
             EncodeBody(Inode()).size() + Inode::kMaxRootSize;
}

template <>
bool HasType<InteriorBucket>(const Bytes& body) {
  return !body.empty() && (RecordType{body.front()} == RecordType::kInteriorBucket ||
                           RecordType{body.front()} == RecordType::kStemBucket);
}

template <>
Bytes EncodeBody(const InteriorBucket& value) {
  Bytes body;
  Encoder encoder(body);
  encoder(
      value.hash_input == HashInput::kStem ? RecordType::kStemBucket : RecordType::kInteriorBucket,
      value.children);
  return body;
}

template <>
std::optional<InteriorBucket> DecodeBody(const Bytes& body) {
  if (!HasType<InteriorBucket>(body)) {
    return std::nullopt;
  }
  RecordType type{};
  InteriorBucket value;
  Decoder decoder(body);
  decoder(type, value.children);
  value.hash_input = type == RecordType::kStemBucket ? HashInput::kStem : HashInput::kName;
  return decoder.IsValid() ? std::optional(value) : std::nullopt;
}

}  // namespace diskbound
