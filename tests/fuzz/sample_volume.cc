#include "fuzz/sample_volume.h"

#include <fcntl.h>

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {
namespace {

constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr uint64_t kGroupCount = 3;

// The files stay open.
Task<Status> Populate(Filesystem& filesystem, std::string directory_name) {
  const Credentials caller;
  const InodeId root = filesystem.GetSuperblock().GetRootInode();
  CO_ASSIGN_OR_RETURN(const Attributes directory,
                      co_await filesystem.MakeNode(caller, {root, directory_name}, S_IFDIR | 0755));
  CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {directory.id, "empty"}, S_IFDIR | 0755));
  CO_RETURN_IF_ERROR(co_await filesystem.MakeSymlink(caller, {directory.id, "link"}, "target"));
  const Bytes data(100, 1);
  for (const size_t extent_count : {1, 7, 8}) {
    // The long names split the directory's bucket.
    const EntryName entry = {directory.id, std::string(200 + extent_count, 'x')};
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await filesystem.Create(caller, entry, 0644, O_RDWR));
    const InodeId id = file.attributes.id;
    for (size_t index = 0; index < extent_count; ++index) {
      CO_RETURN_IF_ERROR(
          co_await filesystem.Write(caller, file.handle, index * 3 * kBlockSize, data));
    }
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(file.handle));
    if (extent_count == 8) {
      CO_RETURN_IF_ERROR(co_await filesystem.Unlink(caller, entry));
    } else if (extent_count == 7) {
      CO_RETURN_IF_ERROR(co_await filesystem.SetExtendedAttribute(caller, id, "user.a", "b", 0));
      CO_RETURN_IF_ERROR(co_await filesystem.SetLock(
          {.range = {.mode = LockMode::kShared}, .owner = 1, .handle = file.handle}));
      CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, 0, data));
    }
  }
  co_return Status();
}

SectorStore CreateStore() {
  SimulatedClusterOptions options;
  options.format.slot_count = 3;
  options.format.pool_record_count = 2;
  options.format.orphan_record_count = 2;
  options.format.open_record_count = 1;
  options.format.group_count = kGroupCount;
  SimulatedCluster cluster(1, options);
  CHECK(cluster.MountAll());
  for (const size_t index : {1, 0}) {
    // Node 1's orphan reaches its queue, and node 0's stays in the allocation log.
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 5);
    SimulatedNode& node = cluster.GetNode(index);
    CHECK(cluster.GetWorld().Run(*node.process, Populate(*node.filesystem, node.name)));
  }
  CHECK(cluster.CheckVolumeCopy(true));
  return cluster.GetLun().GetStore();
}

size_t GetUsedSize(std::span<const uint8_t> bytes) {
  return bytes.rend() - std::find_if(bytes.rbegin(), bytes.rend(), std::identity());
}

}  // namespace

SampleVolume::SampleVolume()
    : store_(CreateStore()),
      superblock_(DecodeSuperblock(store_.ReadSector(kSuperblockSector)).value()) {
  FindTargets();
}

void SampleVolume::FindTargets() {
  targets_.push_back({Target::Kind::kSuperblock, kSuperblockSector, 100});
  const SectorNumber end = GetFirstSector(superblock_.GetFirstBlock(kGroupCount));
  for (SectorNumber sector(0); sector < end; ++sector) {
    const Sector bytes = store_.ReadSector(sector);
    const std::optional<RecordImage> record = DecodeRecord(bytes, superblock_.volume_key, sector);
    if (!record) {
      continue;
    }
    const size_t size = kSectorSize - kRecordCapacity + record->body.size();
    targets_.push_back({Target::Kind::kRecord, sector, std::max(size, GetUsedSize(bytes))});
    const Inode inode = DecodeBody<Inode>(record->body).value_or(Inode());
    for (const Extent& extent : inode.extents) {
      AddBlock(extent.block, extent.height);
    }
    for (const Attachment& attachment : {inode.extended_attributes, inode.file_locks}) {
      if (attachment.block != kNoBlock) {
        targets_.push_back({Target::Kind::kBlock, GetFirstSector(attachment.block), 32});
      }
    }
  }
}

void SampleVolume::AddBlock(BlockNumber block, uint8_t height) {
  if (height > 0) {
    Bytes bytes(kBlockSize);
    store_.Read(GetFirstSector(block), bytes);
    targets_.push_back({Target::Kind::kBlock, GetFirstSector(block), GetUsedSize(bytes)});
    const ExtentNode node = DecodeBlock<ExtentNode>(bytes).value();
    for (const Extent& entry : node.entries) {
      AddBlock(entry.block, entry.height);
    }
  }
}

void SampleVolume::ApplyChange(SectorStore& store, const Target& target,
                               const std::function<void(std::span<uint8_t>)>& change) const {
  const uint64_t key = superblock_.volume_key;
  Bytes bytes(target.kind == Target::Kind::kBlock ? kBlockSize : kSectorSize);
  store.Read(target.sector, bytes);
  const uint64_t old_checksum = ComputeChecksum(bytes, key);
  change(std::span(bytes).first(target.used_size));
  if (target.kind == Target::Kind::kSuperblock) {
    const uint64_t checksum = ComputeChecksum({bytes.data(), kSectorSize - kChecksumSize}, 0);
    std::memcpy(&bytes[kSectorSize - kChecksumSize], &checksum, kChecksumSize);
  } else if (target.kind == Target::Kind::kRecord) {
    const uint64_t checksum =
        ComputeChecksum(std::span(bytes).subspan(kChecksumSize), key + target.sector.GetValue());
    std::memcpy(bytes.data(), &checksum, kChecksumSize);
  }
  store.Write(target.sector, bytes);
  const uint64_t new_checksum = ComputeChecksum(bytes, key);
  if (target.kind != Target::Kind::kBlock || new_checksum == old_checksum) {
    return;
  }
  for (const Target& parent : targets_) {
    ApplyChange(store, parent, [&](std::span<uint8_t> contents) {
      if (void* found = memmem(contents.data(), contents.size(), &old_checksum, kChecksumSize)) {
        std::memcpy(found, &new_checksum, kChecksumSize);
      }
    });
  }
}

SectorStore SampleVolume::ApplyEdits(std::span<const VolumeEdit> edits) const {
  SectorStore store = store_;
  for (const VolumeEdit& edit : edits) {
    const Target& target = targets_[edit.target_index % targets_.size()];
    const auto read_record = [&](size_t index) {
      const SectorNumber sector = targets_[index % targets_.size()].sector;
      return DecodeRecord(store.ReadSector(sector), superblock_.volume_key, sector);
    };
    std::optional<RecordImage> record = read_record(edit.target_index);
    const auto source = edit.source_index ? read_record(*edit.source_index) : std::nullopt;
    if (record && source) {
      record->body = source->body;
      record->previous_body.reset();
      store.Write(target.sector, EncodeRecord(*record, superblock_.volume_key, target.sector));
    } else {
      ApplyChange(store, target, edit.change);
    }
  }
  return store;
}

}  // namespace diskbound
