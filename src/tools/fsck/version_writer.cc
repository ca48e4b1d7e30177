#include "tools/fsck/version_writer.h"

#include "base/repair_protocol.h"
#include "format/rebuild_marks.h"
#include "tools/fsck/snapshot_check.h"
#include "tools/fsck/snapshot_reader.h"
#include "tools/fsck/validity.h"

namespace diskbound {
namespace {

// Whether snapshots can read a record that has the value `body`.
bool IsVersioned(const Bytes& body) {
  return HasType<LeafBucket>(body) || HasType<InteriorBucket>(body) ||
         HasType<DirectoryState>(body) || DecodeBody<Inode>(body).value_or(Inode()).mode != 0;
}

bool IsVisibleChange(const Bytes& old_body, const Bytes& new_body) {
  const std::optional<Inode> old_inode = DecodeBody<Inode>(old_body);
  const std::optional<Inode> new_inode = DecodeBody<Inode>(new_body);
  return old_inode && new_inode ? GetSnapshotFields(*old_inode) != GetSnapshotFields(*new_inode)
                                : old_body != new_body;
}

// Returns what snapshots go on showing of the record that `new_body` replaces. An empty body gives
// EIO, but the files of a directory must stay readable without its inode.
Bytes GetCopiedBody(const Bytes& old_body, const Bytes& new_body) {
  std::optional<Inode> substitute = DecodeBody<Inode>(new_body);
  if (!substitute) {
    return HasType<Tombstone>(old_body) && !IsSeal(old_body) ? Bytes() : old_body;
  }
  if (const std::optional<Inode> inode = DecodeBody<Inode>(old_body);
      inode && HasFileType(*inode)) {
    return EncodeBody(GetSnapshotFields(*inode));
  }
  // It differs from the new value, so an incremental backup gets the new attributes.
  substitute->access_time = repair_protocol::kLostInodeAccessTime;
  return S_ISDIR(substitute->mode) ? EncodeBody(*substitute) : Bytes();
}

}  // namespace

Task<Result<const CopyScan*>> VersionWriter::GetScan() {
  if (!scan_) {
    CO_ASSIGN_OR_RETURN(CopyScan scan, co_await ScanCopies(analysis_));
    scan_.emplace(std::move(scan));
  }
  co_return &*scan_;
}

Task<Result<BlockNumber>> VersionWriter::WriteRetainedOrphan(Inode orphan, const Bytes& contents) {
  orphan.former_project = kAllProjects;
  const BlockPointer retention = FindRetainingSnapshot(analysis_, orphan)->retention;
  CO_ASSIGN_OR_RETURN(const BlockPointer id, space_.AllocateRecordBlock());
  const RecordAddress address = retention.GetAddress(id.block.GetValue() % kSectorsPerBlock);
  RecordValue value;
  if (analysis_.reader.IsAllocatable(retention.block)) {
    CO_ASSIGN_OR_RETURN(value, co_await analysis_.reader.ReadRecord(address.sector));
  }
  std::optional<RetentionHead> head = value.Decode<RetentionHead>(address.allocation_id);
  if (!head) {
    co_return MakeError(ENOSPC, "the retention list in sector {} is damaged", address.sector);
  }
  orphan.is_retention_node = true;
  orphan.retention_links.next_block = std::exchange(head->first_block, id.block);
  head->block_count += 1 + orphan.block_count;
  Bytes bytes(kBlockSize);
  std::ranges::copy(analysis_.volume.EncodeImage(id.GetAddress(), EncodeBody(orphan)),
                    bytes.begin());
  std::ranges::copy(contents, bytes.begin() + kSectorSize);
  CO_RETURN_IF_ERROR(co_await writer_.WriteBlocks(id.block, bytes));
  CO_RETURN_IF_ERROR(co_await writer_.WriteRecord(address, *head));
  co_return id.block;
}

Task<Result<VersionTag>> VersionWriter::WriteCopy(RecordCopy copy) {
  const VersionTag tag_without_copy = {.epoch = copy.death_epoch};
  if (!IsCoveredInterval(analysis_, copy.birth_epoch, copy.death_epoch)) {
    co_return copy.older_copies.empty() ? tag_without_copy : copy.older_copies.back();
  }
  const Inode owner = {
      .birth_epoch = copy.birth_epoch, .is_copy = true, .former_epoch = copy.death_epoch};
  const Bytes contents = EncodeCopy(copy, analysis_.superblock.volume_key);
  const Result<BlockNumber> block = co_await WriteRetainedOrphan(owner, contents);
  if (HasErrorCode(block, ENOSPC)) {
    co_return tag_without_copy;
  }
  co_return block.map([&](BlockNumber number) { return VersionTag{copy.death_epoch, number}; });
}

Task<Result<std::vector<VersionTag>>> VersionWriter::ListOlderCopies(RecordAddress address,
                                                                     VersionTag tag) {
  std::vector<VersionTag> needed;
  CO_ASSIGN_OR_RETURN(
      std::optional<RecordCopy> newest,
      co_await ReadRecordCopy(analysis_.superblock, analysis_.reader, address, tag));
  if (newest) {
    newest->older_copies.push_back(tag);
    uint32_t birth_epoch = 0;
    std::ranges::copy_if(newest->older_copies, std::back_inserter(needed), [&](VersionTag older) {
      return IsCoveredInterval(analysis_, std::exchange(birth_epoch, older.epoch), older.epoch);
    });
  } else if (IsCoveredInterval(analysis_, 0, tag.epoch)) {
    CO_ASSIGN_OR_RETURN(const CopyScan* const scan, co_await GetScan());
    if (const auto found = scan->unlinked_copies.find(address);
        found != scan->unlinked_copies.end()) {
      needed = found->second;
    }
  }
  needed.resize(std::min(needed.size(), RecordCopy::kMaxOlderCopyCount));
  co_return needed;
}

Task<Result<VersionTag>> VersionWriter::PreserveValue(RecordAddress address,
                                                      const RecordValue& value, const Bytes& body) {
  RecordCopy copy = {
      .source = address,
      .birth_epoch =
          std::max(value.tag.epoch, DecodeBody<Inode>(value.body).value_or(Inode()).birth_epoch),
      .death_epoch = analysis_.epoch};
  if (!IsVisibleChange(value.body, body) ||
      !IsCoveredInterval(analysis_, copy.birth_epoch, copy.death_epoch)) {
    co_return value.tag;
  }
  const bool is_lost = value.body.empty();
  CO_ASSIGN_OR_RETURN(copy.older_copies,
                      co_await ListOlderCopies(
                          address, is_lost ? VersionTag{.epoch = analysis_.epoch} : value.tag));
  if (is_lost && !copy.older_copies.empty()) {
    copy.birth_epoch = copy.older_copies.back().epoch;
  }
  copy.body = GetCopiedBody(value.body, body);
  co_return co_await WriteCopy(std::move(copy));
}

Task<Status> VersionWriter::ApplyFix(const RecordFix& fix) {
  CO_ASSIGN_OR_RETURN(RecordValue value, co_await analysis_.reader.ReadCopy(fix.address.sector));
  if (!value.IsIntact(fix.address.allocation_id)) {
    value = {};
  }
  Bytes body = value.body;
  fix.edit(body);
  VersionTag tag = fix.tag.value_or(value.tag);
  if (body == value.body && tag == value.tag) {
    co_return Status();
  }
  if (!fix.tag && analysis_.epoch > 0 && IsVersioned(body)) {
    // A repair can move an inode to another project, whatever snapshots contain it.
    if (std::optional<Inode> inode = DecodeBody<Inode>(body); inode && inode->link_count > 0) {
      inode->former_project = kAllProjects;
      inode->former_epoch = analysis_.epoch;
      body = EncodeBody(*inode);
    }
    CO_ASSIGN_OR_RETURN(tag, co_await PreserveValue(fix.address, value, body));
  }
  co_return co_await writer_.WriteBody(fix.address, std::move(body), tag);
}

Task<Status> VersionWriter::RelinkCopies(RecordAddress address, std::vector<VersionTag> copies) {
  CO_ASSIGN_OR_RETURN(RecordValue value, co_await analysis_.reader.ReadRecord(address.sector));
  if (value.body.empty()) {
    // Otherwise the block is free, or holds data.
    if (const BlockNumber block = GetContainingBlock(address.sector);
        !scan_->source_blocks.contains(block) || scan_->referenced_blocks.ContainsAny(block)) {
      co_return Status();
    }
    value = {.body = EncodeBody(Tombstone()), .tag = {.epoch = analysis_.epoch}};
  }
  copies.resize(std::min(copies.size(), RecordCopy::kMaxOlderCopyCount));
  RecordCopy copy = {
      .source = address, .birth_epoch = copies.back().epoch, .death_epoch = value.tag.epoch};
  copy.older_copies = std::move(copies);
  CO_ASSIGN_OR_RETURN(const VersionTag tag, co_await WriteCopy(std::move(copy)));
  co_return tag.copy_block == kNoBlock
      ? Status()
      : co_await writer_.WriteBody(address, std::move(value.body), tag);
}

Task<Status> VersionWriter::RetainLeakedVersions() {
  const uint64_t group_count = analysis_.reader.GetGroupCount();
  if (analysis_.leaked_blocks.FindEndOfMembers(0, group_count) == 0) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await GetScan());
  for (const auto& [address, copies] : scan_->unlinked_copies) {
    CO_RETURN_IF_ERROR(co_await RelinkCopies(address, copies));
  }
  for (const BlockNumber block : scan_->source_blocks) {
    scan_->referenced_blocks.Insert(block);
  }
  Inode garbage = {.former_epoch = analysis_.epoch};
  for (const BlockRun& run : scan_->referenced_blocks.ListRuns(group_count)) {
    garbage.block_count += run.count;
    for (BlockNumber block = run.block; block < run.GetEnd(); block += kMaxExtentBlockCount) {
      const uint8_t count = std::min<uint64_t>(run.GetEnd() - block, kMaxExtentBlockCount);
      garbage.extents.push_back({.block = block, .block_count = count});
    }
  }
  if (!garbage.extents.empty()) {
    CO_ASSIGN_OR_RETURN(garbage.extents,
                        co_await space_.WriteExtentTree(std::move(garbage.extents)));
    const Bytes no_contents;
    CO_RETURN_IF_ERROR(co_await WriteRetainedOrphan(std::move(garbage), no_contents));
  }
  co_return Status();
}

}  // namespace diskbound
