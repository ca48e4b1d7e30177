#include "node/versions/epoch_reader.h"

#include "base/coverage.h"
#include "format/closed_journal.h"
#include "format/deferred_intents.h"
#include "format/rebuild_marks.h"

namespace diskbound {
namespace {

// Returns the body of `version`, whose deferred intents belong to ended epochs and so no longer
// commit. Returns nothing if one seems to have committed, which only another read can confirm.
Task<Result<std::optional<Bytes>>> ResolveEndedIntents(RecordReader& reader,
                                                       const RecordVersion& version) {
  if (!version.Is<LeafBucket>() || version.deferred_intents.empty()) {
    co_return version.body;
  }
  bool has_commit = false;
  for (const Stamp stamp : version.deferred_intents) {
    CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await reader.ReadDeferredOutcome(stamp));
    has_commit |= outcome == Outcome::kCommitted;
  }
  if (has_commit) {
    co_return std::nullopt;
  }
  co_return ResolveEntryIntents(version.body, [](Stamp) { return Outcome::kAborted; });
}

// Returns nothing if a copy is missing.
Task<Result<std::optional<Bytes>>> ReadCopiedBody(Volume& volume, const RecordVersion& version,
                                                  uint32_t epoch) {
  CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                      co_await ReadTaggedCopy(volume, version.address, version.tag));
  while (copy && copy->birth_epoch > epoch) {
    CountBranch("snapshot.older_copy_read");
    const auto older = std::ranges::upper_bound(copy->older_copies, epoch, {}, &VersionTag::epoch);
    if (older == copy->older_copies.end() || older->epoch >= copy->death_epoch) {
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(copy, co_await ReadTaggedCopy(volume, version.address, *older));
  }
  co_return copy ? std::optional(std::move(copy->body)) : std::nullopt;
}

}  // namespace

Task<Result<Bytes>> GetSnapshotBody(RecordReader& reader, Bytes body, uint32_t epoch) {
  if (std::optional<Inode> inode = DecodeBody<Inode>(body)) {
    if (inode->writer != kNoIncarnation && !inode->has_lost_writes) {
      const auto journal = co_await reader.ReadJournal(inode->writer);
      CO_RETURN_IF_ERROR(IsDamage(journal) || journal ? Status() : tl::unexpected(journal.error()));
      inode->has_lost_writes = !journal || WasClosedAtCut(journal->value, epoch);
    }
    co_return EncodeBody(GetSnapshotFields(*inode));
  }
  // A merge or an rmdir has removed a leaf without entries.
  if (HasType<Tombstone>(body) && !IsSeal(body)) {
    co_return EncodeBody(LeafBucket());
  }
  std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(body);
  if (!leaf || leaf->removed_entries.empty()) {
    co_return body;
  }
  for (DirectoryEntry& entry : std::exchange(leaf->removed_entries, {})) {
    if (GetRemovalEpoch(entry) <= epoch) {
      continue;
    }
    CountBranch("snapshot.removed_entry_read");
    Sector image;
    CO_RETURN_IF_ERROR(co_await reader.GetVolume().Read(GetFirstSector(entry.inode.block), image));
    // Otherwise the inode is damaged, which shows when it is read through the entry.
    if (MatchesRemovedEntry(entry, PeekAllocationId(image))) {
      entry.inode.allocation_id = PeekAllocationId(image);
    }
    entry.intent = {};
    leaf->entries.push_back(std::move(entry));
  }
  co_return EncodeBody(*leaf);
}

Task<Result<std::optional<RecordCopy>>> ReadCopyBlock(Volume& volume, BlockNumber block) {
  // Enough for a tile's inode or a leaf with dozens of older copies.
  constexpr size_t kUsualSectorCount = 2;
  for (const size_t sector_count : {kUsualSectorCount, kSectorsPerBlock - 1}) {
    Bytes sectors(sector_count * kSectorSize);
    CO_RETURN_IF_ERROR(co_await volume.Read(GetFirstSector(block) + 1, sectors));
    if (auto copy = DecodeCopy(sectors, volume.GetSuperblock().volume_key)) {
      co_return copy;
    }
  }
  co_return std::nullopt;
}

Task<Result<std::optional<RecordCopy>>> ReadTaggedCopy(Volume& volume, RecordAddress source,
                                                       VersionTag tag) {
  if (tag.copy_block == kNoBlock) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                      co_await ReadCopyBlock(volume, tag.copy_block));
  co_return copy && copy->source == source && copy->death_epoch == tag.epoch ? std::move(copy)
                                                                             : std::nullopt;
}

Task<Result<Bytes>> ReadBodyAtEpoch(RecordReader& reader, RecordAddress address, uint32_t epoch) {
  // Each repetition follows a later copy or a decided intent.
  for (std::optional<VersionTag> missing_tag;;) {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, co_await reader.Read(address));
    if (version->body.empty()) {
      co_return tl::unexpected(version->Decode<Inode>().error());
    }
    if (version->tag == missing_tag) {
      co_return MakeError(ESTALE, "sector {} has no copy for epoch {}", address.sector, epoch);
    }
    std::optional<Bytes> body;
    if (version->tag.epoch > epoch) {
      missing_tag = version->tag;
      CO_ASSIGN_OR_RETURN(body, co_await ReadCopiedBody(reader.GetVolume(), *version, epoch));
    } else {
      CO_ASSIGN_OR_RETURN(body, co_await ResolveEndedIntents(reader, *version));
    }
    if (body) {
      co_return co_await GetSnapshotBody(reader, std::move(*body), epoch);
    }
  }
}

Task<Result<Inode>> ReadInodeAtEpoch(RecordReader& reader, InodeId id, uint32_t epoch) {
  CO_ASSIGN_OR_RETURN(Bytes body, co_await ReadBodyAtEpoch(reader, id.GetAddress(), epoch));
  // GetSnapshotBody returns an empty leaf for the tombstone of any record.
  if (body == EncodeBody(LeafBucket())) {
    co_return MakeError(ESTALE, "inode {} has been freed", id.block);
  }
  co_return RecordVersion{.address = id.GetAddress(), .body = std::move(body)}.Decode<Inode>();
}

}  // namespace diskbound
