#include "tools/fsck/snapshot_reader.h"

#include <algorithm>

#include "format/closed_journal.h"
#include "format/rebuild_marks.h"
#include "format/version_records.h"

namespace diskbound {

Task<Result<std::optional<RecordCopy>>> ReadRecordCopy(const Superblock& superblock,
                                                       VolumeReader& reader, BlockNumber block) {
  if (!reader.IsAllocatable(block)) {
    co_return std::nullopt;
  }
  Bytes sectors(kBlockSize - kSectorSize);
  CO_RETURN_IF_ERROR(co_await reader.ReadMetadata(GetFirstSector(block) + 1, sectors));
  co_return DecodeCopy(sectors, superblock.volume_key);
}

Task<Result<std::optional<RecordCopy>>> ReadRecordCopy(const Superblock& superblock,
                                                       VolumeReader& reader, RecordAddress source,
                                                       VersionTag tag) {
  CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                      co_await ReadRecordCopy(superblock, reader, tag.copy_block));
  co_return copy && copy->source == source && copy->death_epoch == tag.epoch ? std::move(copy)
                                                                             : std::nullopt;
}

Task<Status> SnapshotReader::RefreshCatalog() {
  const RecordAddress address = GetCatalogAddress(superblock_);
  // A node may free the pages of a root that it has replaced.
  while (HasCatalog(superblock_)) {
    CO_ASSIGN_OR_RETURN(RecordValue value, co_await reader_.ReadRecord(address.sector));
    if (value == catalog_root_) {
      break;
    }
    const CatalogRoot root =
        value.Decode<CatalogRoot>(address.allocation_id).value_or(CatalogRoot());
    CatalogPage all;
    for (const CatalogPagePointer& pointer : root.pages) {
      for (const BlockNumber block : pointer.blocks) {
        const Extent extent = {.block = block, .block_count = 1, .checksum = pointer.checksum};
        CO_ASSIGN_OR_RETURN(const std::optional<Bytes> bytes, co_await reader_.ReadExtent(extent));
        if (const auto page = bytes ? DecodeBlock<CatalogPage>(*bytes) : std::nullopt) {
          std::ranges::copy(page->projects, std::back_inserter(all.projects));
          std::ranges::copy(page->snapshots, std::back_inserter(all.snapshots));
          break;
        }
      }
    }
    catalog_root_ = std::move(value);
    snapshots_.clear();
    for (const SnapshotEntry& entry : all.snapshots) {
      const auto project = std::ranges::find(all.projects, entry.project, &ProjectEntry::id);
      if (entry.IsVisible() && project != all.projects.end()) {
        snapshots_.push_back({entry, project->root});
      }
    }
  }
  co_return Status();
}

Task<Result<std::vector<ReadableSnapshot>>> SnapshotReader::ListSnapshots() {
  CO_RETURN_IF_ERROR(co_await RefreshCatalog());
  co_return snapshots_;
}

Task<Result<bool>> SnapshotReader::IsStillComplete(const ReadableSnapshot& snapshot) {
  CO_RETURN_IF_ERROR(co_await RefreshCatalog());
  co_return std::ranges::any_of(snapshots_, [&](const ReadableSnapshot& other) {
    return other.entry.retention == snapshot.entry.retention;
  });
}

Task<Result<Bytes>> SnapshotReader::ReadCopiedBody(RecordAddress address, VersionTag tag,
                                                   uint32_t epoch) {
  for (uint32_t later_epoch = UINT32_MAX; tag.epoch < later_epoch;) {
    later_epoch = tag.epoch;
    CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                        co_await ReadRecordCopy(superblock_, reader_, address, tag));
    if (!copy) {
      break;
    }
    if (copy->birth_epoch <= epoch) {
      co_return std::move(copy->body);
    }
    const auto older = std::ranges::upper_bound(copy->older_copies, epoch, {}, &VersionTag::epoch);
    tag = older != copy->older_copies.end() ? *older : VersionTag();
  }
  co_return Bytes();
}

Task<Result<Bytes>> SnapshotReader::GetSnapshotBody(Bytes body, uint32_t epoch) {
  if (std::optional<Inode> inode = DecodeBody<Inode>(body)) {
    if (inode->writer != kNoIncarnation && !inode->has_lost_writes) {
      CO_ASSIGN_OR_RETURN(const auto journal, co_await reader_.ReadJournal(inode->writer));
      inode->has_lost_writes = WasClosedAtCut(journal, epoch);
    }
    co_return EncodeBody(GetSnapshotFields(*inode));
  }
  if (HasType<Tombstone>(body) && !IsSeal(body)) {
    co_return EncodeBody(LeafBucket());
  }
  std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(body);
  if (!leaf) {
    co_return body;
  }
  for (DirectoryEntry& entry : std::exchange(leaf->removed_entries, {})) {
    if (GetRemovalEpoch(entry) <= epoch) {
      continue;
    }
    Sector image = {};
    if (reader_.IsAllocatable(entry.inode.block)) {
      CO_RETURN_IF_ERROR(co_await reader_.ReadMetadata(GetFirstSector(entry.inode.block), image));
    }
    if (MatchesRemovedEntry(entry, PeekAllocationId(image))) {
      entry.inode.allocation_id = PeekAllocationId(image);
    }
    entry.intent = {};
    leaf->entries.push_back(std::move(entry));
  }
  co_return EncodeBody(*leaf);
}

Task<Result<RecordValue>> SnapshotReader::ReadRecord(RecordAddress address, uint32_t epoch) {
  // Each repetition follows a later copy.
  for (std::optional<VersionTag> missing_tag;;) {
    CO_ASSIGN_OR_RETURN(RecordValue value, co_await reader_.ReadRecord(address.sector));
    if (!value.IsIntact(address.allocation_id) || value.tag == missing_tag) {
      co_return RecordValue();
    }
    if (value.tag.epoch > epoch) {
      missing_tag = value.tag;
      CO_ASSIGN_OR_RETURN(value.body, co_await ReadCopiedBody(address, value.tag, epoch));
    }
    if (!value.body.empty()) {
      CO_ASSIGN_OR_RETURN(Bytes body, co_await GetSnapshotBody(std::move(value.body), epoch));
      co_return RecordValue{.allocation_id = address.allocation_id, .body = std::move(body)};
    }
  }
}

}  // namespace diskbound
