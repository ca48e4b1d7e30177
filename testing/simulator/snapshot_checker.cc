#include "testing/simulator/snapshot_checker.h"

#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "format/reserved_records.h"
#include "format/space_records.h"
#include "format/version_records.h"

namespace diskbound {
namespace {

constexpr uint32_t kLiveEpoch = UINT32_MAX;

// Reads a tree as it was at the end of `epoch`.
class TreeReader {
 public:
  TreeReader(const SectorStore& store, const VolumeView& view, uint32_t epoch)
      : store_(store), view_(view), superblock_(view.GetSuperblock()), epoch_(epoch) {
    for (const SlotIndex slot : superblock_.GetSlotIndexes()) {
      for (uint32_t index = 0; index < superblock_.pool_record_count; ++index) {
        const auto pool = view.ReadRecord<PoolRecord>(superblock_.GetPoolAddress(slot, index));
        if (pool && pool->owner != kNoIncarnation) {
          const auto journal = view.ReadRecord<Journal>(superblock_.GetJournalAddress(pool->owner));
          for (const auto& [group, mask] :
               GetPoolBlocks(superblock_, *pool, journal.value().consumed_runs)) {
            pool_blocks_[group] |= mask;
          }
        }
      }
    }
  }

  Result<SnapshotFiles> ReadTree(InodeId root) {
    RETURN_IF_ERROR(AddInode("", root));
    return std::move(files_);
  }

 private:
  Status CheckInUse(BlockNumber block) {
    if (block < superblock_.GetFirstBlock(0)) {
      return {};
    }
    const uint64_t group = superblock_.GetGroup(block);
    if (!free_blocks_.contains(group)) {
      const uint64_t index = group % superblock_.groups_per_region;
      const Region region = view_
                                .ReadRecord<Region>(superblock_.GetRegionAddress(
                                    group / superblock_.groups_per_region))
                                .value();
      BlockMask& mask = free_blocks_[group] = pool_blocks_[group];
      if (index >= region.initialized_group_count || region.free_groups[index]) {
        mask.set();
      } else if (region.HasGroupRecord(index)) {
        mask |= ~view_.ReadRecord<Group>(superblock_.GetGroupAddress(group)).value().allocated;
      }
    }
    return free_blocks_[group][block - superblock_.GetFirstBlock(group)]
               ? MakeError(EPROTO, "block {} is free", block)
               : Status();
  }

  Result<Bytes> ReadBlocks(BlockNumber block, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      RETURN_IF_ERROR(CheckInUse(block + index));
    }
    Bytes bytes(count * kBlockSize);
    store_.Read(GetFirstSector(block), bytes);
    return bytes;
  }

  Result<Bytes> ReadExtent(const Extent& extent) {
    ASSIGN_OR_RETURN(Bytes bytes, ReadBlocks(extent.block, extent.block_count));
    if (ComputeChecksum(bytes, superblock_.volume_key) != extent.checksum) {
      return MakeError(EPROTO, "block {} does not match its checksum", extent.block);
    }
    return bytes;
  }

  Result<RecordCopy> ReadCopy(RecordAddress address, VersionTag tag) {
    ASSIGN_OR_RETURN(const Bytes block, ReadBlocks(tag.copy_block, 1));
    std::optional<RecordCopy> copy =
        DecodeCopy(std::span(block).subspan(kSectorSize), superblock_.volume_key);
    if (!copy || copy->source != address || copy->death_epoch != tag.epoch) {
      return MakeError(EPROTO, "sector {} has no copy from epoch {}", address.sector, tag.epoch);
    }
    if (!ListDeferredIntents(copy->body).empty()) {
      return MakeError(EPROTO, "the copy in block {} has a deferred intent", tag.copy_block);
    }
    return std::move(*copy);
  }

  Result<Bytes> ReadBody(RecordAddress address) {
    RETURN_IF_ERROR(CheckInUse(GetContainingBlock(address.sector)));
    const std::optional<RecordImage> image = view_.ReadImage(address.sector);
    if (!image || image->allocation_id != address.allocation_id) {
      return MakeError(EPROTO, "sector {} has been reused", address.sector);
    }
    const VersionTag tag =
        &view_.GetCommittedBody(*image) == &image->body ? image->tag : image->previous_tag;
    if (tag.epoch <= epoch_) {
      return view_.GetValue(address.sector, *image);
    }
    CountBranch("check.snapshot_copy");
    ASSIGN_OR_RETURN(RecordCopy copy, ReadCopy(address, tag));
    // Only the first copy of a list, which may have been unreadable, can stand for older ones.
    for (bool may_continue = true; may_continue;) {
      const auto older =
          std::ranges::upper_bound(copy.older_copies, epoch_, {}, &VersionTag::epoch);
      if (older == copy.older_copies.end()) {
        break;
      }
      CountBranch("check.snapshot_older_copy");
      may_continue = older == copy.older_copies.begin();
      ASSIGN_OR_RETURN(copy, ReadCopy(address, *older));
      may_continue = may_continue && copy.birth_epoch > epoch_;
    }
    return std::move(copy.body);
  }

  template <typename Body>
  Result<Body> ReadValue(RecordAddress address) {
    ASSIGN_OR_RETURN(const Bytes body, ReadBody(address));
    if (std::optional<Body> value = DecodeBody<Body>(body)) {
      return std::move(*value);
    }
    return MakeError(EPROTO, "sector {} has a record of another type", address.sector);
  }

  Status HashExtents(const std::vector<Extent>& extents, uint64_t& hash) {
    for (const Extent& extent : extents) {
      ASSIGN_OR_RETURN(const Bytes bytes, ReadExtent(extent));
      if (extent.height > 0) {
        RETURN_IF_ERROR(HashExtents(DecodeBlock<ExtentNode>(bytes).value().entries, hash));
        continue;
      }
      for (size_t index = 0; index < extent.block_count; ++index) {
        hash += HashFileBlock(extent.file_block + index,
                              std::span(bytes).subspan(index * kBlockSize, kBlockSize));
      }
    }
    return {};
  }

  Status AddBucket(const std::string& path, RecordAddress address) {
    ASSIGN_OR_RETURN(const Bytes body, ReadBody(address));
    if (const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(body)) {
      for (size_t index = 0; index < kSectorsPerBlock; ++index) {
        RETURN_IF_ERROR(AddBucket(path, interior->children.GetAddress(index)));
      }
      return {};
    }
    LeafBucket leaf = DecodeBody<LeafBucket>(body).value_or(LeafBucket());
    for (DirectoryEntry& entry : leaf.removed_entries) {
      if (GetRemovalEpoch(entry) > epoch_) {
        CountBranch("check.snapshot_removed_entry");
        entry.inode.allocation_id =
            PeekAllocationId(store_.ReadSector(GetFirstSector(entry.inode.block)));
        leaf.entries.push_back(entry);
      }
    }
    for (const DirectoryEntry& entry : leaf.entries) {
      RETURN_IF_ERROR(AddInode(path + "/" + entry.name, entry.inode));
    }
    return {};
  }

  Status AddInode(const std::string& path, InodeId id) {
    Status status = ReadInode(path, id);
    if (!status && !status.error().message.starts_with('"')) {
      status.error().message = fmt::format("{:?}: {}", path, status.error().message);
    }
    return status;
  }

  Status ReadInode(const std::string& path, InodeId id) {
    ASSIGN_OR_RETURN(const Inode inode, ReadValue<Inode>(id.GetAddress()));
    SnapshotFile& file = files_[path];
    if (IsProjectRoot(inode) && !path.empty()) {
      file = {.id = id, .mode = inode.mode, .is_nested_project = true};
      return {};
    }
    file = {id,
            inode.mode,
            inode.uid,
            std::max<uint32_t>(inode.link_count, 1),
            inode.size,
            inode.modification_time,
            inode.change_time};
    file.has_lost_writes = inode.has_lost_writes;
    if (const Attachment attributes = inode.extended_attributes; attributes.block != kNoBlock) {
      RETURN_IF_ERROR(ReadExtent(
          {.block = attributes.block, .block_count = 1, .checksum = attributes.checksum}));
      file.extended_attributes_checksum = attributes.checksum;
    }
    if (!S_ISDIR(inode.mode)) {
      return HashExtents(inode.extents, file.data_hash);
    }
    ASSIGN_OR_RETURN(const DirectoryState state,
                     ReadValue<DirectoryState>(id.GetAddress(kDirectoryStateIndex)));
    file.modification_time = state.modification_time;
    file.change_time = std::max(inode.change_time, state.change_time);
    return AddBucket(path, id.GetAddress(kRootBucketIndex));
  }

  const SectorStore& store_;
  const VolumeView& view_;
  const Superblock& superblock_;
  const uint32_t epoch_;
  GroupMasks pool_blocks_;
  GroupMasks free_blocks_;
  SnapshotFiles files_;
};

// Whether the journal in `journal_sector` may be that of a live or recovering slot, which a cut has
// to seal.
bool MayBeMemberJournal(const VolumeView& view, SectorNumber journal_sector) {
  const Superblock& superblock = view.GetSuperblock();
  return std::ranges::any_of(superblock.GetSlotIndexes(), [&](SlotIndex index) {
    const std::optional<Slot> slot = view.ReadRecord<Slot>(superblock.GetSlotAddress(index));
    return !slot || ((slot->state == SlotState::kLive || slot->state == SlotState::kRecovering) &&
                     superblock.GetJournalAddress(slot->incarnation).sector == journal_sector);
  });
}

}  // namespace

std::string SnapshotFile::ToString() const {
  return fmt::format(
      "inode {}, mode {:o}, uid {}, {} links, size {}, times {} and {}, data {:x}, attributes "
      "{:x}{}",
      id.block, mode, uid, link_count, size, modification_time, change_time, data_hash,
      extended_attributes_checksum, has_lost_writes ? ", lost writes" : "");
}

uint64_t HashFileBlock(uint64_t file_block, std::span<const uint8_t> bytes) {
  while (!bytes.empty() && bytes.back() == 0) {
    bytes = bytes.first(bytes.size() - 1);
  }
  return bytes.empty() ? 0 : ComputeChecksum(bytes, file_block);
}

Status CompareSnapshotFiles(const SnapshotFiles& expected, const SnapshotFiles& actual) {
  const auto matches = [](const auto& expected_entry, auto actual_entry) {
    actual_entry.second.has_lost_writes &= expected_entry.second.has_lost_writes;
    return expected_entry == actual_entry;
  };
  const auto [expected_file, actual_file] = std::ranges::mismatch(expected, actual, matches);
  if (expected_file == expected.end() && actual_file == actual.end()) {
    return {};
  }
  const auto describe = [](const SnapshotFiles& files, SnapshotFiles::const_iterator file) {
    return file == files.end() ? "nothing"
                               : fmt::format("{:?} ({})", file->first, file->second.ToString());
  };
  return MakeError(EPROTO, "expected {}, found {}", describe(expected, expected_file),
                   describe(actual, actual_file));
}

CatalogPage SnapshotChecker::ReadCatalog() const {
  CatalogPage catalog;
  const auto root = view_.ReadRecord<CatalogRoot>(GetCatalogAddress(view_.GetSuperblock()));
  for (const CatalogPagePointer& pointer : root.value().pages) {
    Bytes block(kBlockSize);
    store_.Read(GetFirstSector(pointer.blocks[0]), block);
    const CatalogPage page = DecodeBlock<CatalogPage>(block).value();
    std::ranges::copy(page.projects, std::back_inserter(catalog.projects));
    std::ranges::copy(page.snapshots, std::back_inserter(catalog.snapshots));
    std::ranges::copy(page.usage_blocks, std::back_inserter(catalog.usage_blocks));
  }
  return catalog;
}

Result<SnapshotFiles> SnapshotChecker::ReadLiveFiles(InodeId root) const {
  return TreeReader(store_, view_, kLiveEpoch).ReadTree(root);
}

const SnapshotFiles* SnapshotChecker::FindExpectedFiles(const SnapshotEntry& snapshot) const {
  const auto found = expected_.find(snapshot.retention);
  return found != expected_.end() ? &found->second.files : nullptr;
}

Status SnapshotChecker::RecordCut(uint32_t epoch) {
  if (epoch <= last_epoch_) {
    return {};
  }
  last_epoch_ = epoch;
  const CatalogPage catalog = ReadCatalog();
  for (const SnapshotEntry& snapshot : catalog.snapshots) {
    if (snapshot.epoch < epoch && snapshot.state == SnapshotState::kIncomplete &&
        !expected_.contains(snapshot.retention)) {
      const InodeId root =
          std::ranges::find(catalog.projects, snapshot.project, &ProjectEntry::id)->root;
      ASSIGN_OR_RETURN(SnapshotFiles files, ReadLiveFiles(root));
      expected_[snapshot.retention] = {root, std::move(files)};
    }
  }
  return {};
}

Status SnapshotChecker::CheckWrite(SectorNumber sector, const RecordImage& image) {
  const Superblock& superblock = view_.GetSuperblock();
  if (const auto record = DecodeBody<EpochRecord>(image.body); record && !record->is_sealing) {
    return RecordCut(record->epoch);
  }
  // A node that has sealed every journal may commit although the device refuses the epoch record.
  if (const auto journal = DecodeBody<Journal>(image.body);
      journal && journal->epoch > last_epoch_) {
    const Journal previous = view_.ReadRecord<Journal>({sector}).value();
    const bool is_commit = std::tie(journal->last_sequence, journal->uncommitted_offsets) !=
                           std::tie(previous.last_sequence, previous.uncommitted_offsets);
    // An incarnation without a slot recovers its predecessors without waiting for the end of a cut.
    return is_commit && MayBeMemberJournal(view_, sector) ? RecordCut(journal->epoch) : Status();
  }
  return sector == GetCatalogAddress(superblock).sector ? VerifySnapshots() : Status();
}

Status SnapshotChecker::VerifySnapshots() const {
  for (const SnapshotEntry& snapshot : ReadCatalog().snapshots) {
    if (snapshot.state != SnapshotState::kComplete) {
      continue;
    }
    CountBranch("check.snapshot");
    const auto expected = expected_.find(snapshot.retention);
    if (expected == expected_.end()) {
      return MakeError(EPROTO, "the snapshot of epoch {} is complete without a cut",
                       snapshot.epoch);
    }
    const Status status =
        TreeReader(store_, view_, snapshot.epoch)
            .ReadTree(expected->second.root)
            .and_then(std::bind_front(CompareSnapshotFiles, std::cref(expected->second.files)));
    if (!status) {
      return MakeError(EPROTO, "the snapshot of epoch {} differs from its cut: {}", snapshot.epoch,
                       status.error().message);
    }
  }
  return {};
}

}  // namespace diskbound
