#include "tools/fsck/salvage.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>

#include "format/lost_and_found.h"
#include "format/name_hash.h"
#include "tools/admin/mkfs.h"
#include "tools/fsck/name_lookup.h"

namespace diskbound {
namespace {

class Salvage {
 public:
  Salvage(Analysis& analysis, RepairWriter& writer)
      : analysis_(analysis),
        reader_(analysis.reader),
        superblock_(analysis.superblock),
        writer_(writer) {}

  Task<Status> Run(RepairReport& report) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry directory, co_await OpenLostAndFound());
    for (const auto& [block, lost] : analysis_.lost_inodes) {
      if (analysis_.suspects.damaged_files.contains(lost.id)) {
        CO_RETURN_IF_ERROR(co_await RebuildTree(lost.id));
        analysis_.suspects.damaged_files.erase(lost.id);
      }
      CO_RETURN_IF_ERROR(co_await writer_.RecordMovedInode(reader_, lost.id));
      CO_ASSIGN_OR_RETURN(const std::string name, co_await AddEntry(directory.inode, lost));
      if (report.salvaged_inode_count++ < analysis_.options.max_listed_problem_count) {
        report.salvaged_paths.push_back(fmt::format("/{}/{}", directory.name, name));
      }
    }
    co_return Status();
  }

 private:
  Result<BlockRun> Allocate(uint16_t max_count) {
    std::vector<BlockRun>& runs = analysis_.free_runs;
    if (runs.empty()) {
      return MakeError(ENOSPC);
    }
    const uint16_t count = std::min(max_count, runs.back().count);
    runs.back().count -= count;
    const BlockRun run = {runs.back().GetEnd(), count};
    if (runs.back().count == 0) {
      runs.pop_back();
    }
    return run;
  }

  Result<BlockPointer> AllocateRecordBlock() {
    ASSIGN_OR_RETURN(const BlockRun run, Allocate(1));
    return BlockPointer{run.block, analysis_.volume.runtime.GenerateRandom() | 1};
  }

  // Splits the leaf if need be. The write to `leaf.address` comes last.
  Task<Status> WriteLeaf(LocatedLeaf leaf) {
    if (EncodeBody(leaf.bucket).size() <= LeafBucket::kMaxTaggedBodySize) {
      co_return co_await writer_.WriteRecord(leaf.address, leaf.bucket);
    }
    if (leaf.depth == kMaxTrieDepth) {
      co_return MakeError(ENOSPC);
    }
    CO_ASSIGN_OR_RETURN(const BlockPointer block, AllocateRecordBlock());
    // Format 1 has no bucket that hashes stems.
    const HashInput input = superblock_.format_version == 1
                                ? HashInput::kName
                                : ChooseHashInput(leaf.bucket.entries, leaf.depth);
    std::array<LeafBucket, kSectorsPerBlock> children;
    std::ranges::copy(leaf.bucket.removed_entries, std::back_inserter(leaf.bucket.entries));
    for (const DirectoryEntry& entry : leaf.bucket.entries) {
      children[NameHash(entry.name, superblock_.volume_key).GetChildIndex(input, leaf.depth)]
          .entries.push_back(entry);
    }
    for (size_t index = 0; index < children.size(); ++index) {
      CO_RETURN_IF_ERROR(
          co_await WriteLeaf({block.GetAddress(index), leaf.depth + 1, children[index]}));
    }
    co_return co_await writer_.WriteRecord(leaf.address, InteriorBucket{block, input});
  }

  static std::string AddSuffix(const std::string& name, uint64_t attempt) {
    return attempt == 0 ? name : fmt::format("{}.{}", name, attempt);
  }

  Task<Result<DirectoryEntry>> OpenLostAndFound() {
    const InodeId root = superblock_.GetRootInode();
    for (uint64_t attempt = 0;; ++attempt) {
      const std::string name = AddSuffix(std::string(kLostAndFoundName), attempt);
      CO_ASSIGN_OR_RETURN(LocatedLeaf leaf, co_await LocateLeaf(analysis_, root, name));
      if (const DirectoryEntry* entry = leaf.FindEntry(name)) {
        CO_ASSIGN_OR_RETURN(const Inode inode, co_await ReadInodeOrDefault(reader_, entry->inode));
        if (IsPrivateDirectory(inode.mode, inode.uid)) {
          co_return *entry;
        }
        continue;
      }
      CO_ASSIGN_OR_RETURN(const InodeId id, AllocateRecordBlock());
      CO_RETURN_IF_ERROR(co_await writer_.WriteBlocks(
          id.block, EncodeEmptyDirectory(analysis_.volume, id, root, S_IRWXU)));
      const DirectoryEntry entry = {name, id, DT_DIR};
      leaf.bucket.entries.push_back(entry);
      CO_RETURN_IF_ERROR(co_await WriteLeaf(std::move(leaf)));
      co_return entry;
    }
  }

  // Returns the name: the inode number and, if it is known, the former name.
  Task<Result<std::string>> AddEntry(InodeId directory, LostInode lost) {
    constexpr size_t kMaxFormerNameSize = 200;
    std::string base = fmt::to_string(lost.id.block);
    const auto& names = analysis_.suspects.former_names;
    if (const auto found = names.find(lost.id); found != names.end()) {
      base += "-" + found->second.substr(0, kMaxFormerNameSize);
      std::ranges::replace_if(base, [](char byte) { return byte == '/' || byte == '\0'; }, '_');
    }
    for (uint64_t attempt = 0;; ++attempt) {
      const std::string name = AddSuffix(base, attempt);
      CO_ASSIGN_OR_RETURN(LocatedLeaf leaf, co_await LocateLeaf(analysis_, directory, name));
      if (leaf.FindEntry(name) == nullptr) {
        leaf.bucket.entries.push_back({name, lost.id, lost.type});
        CO_RETURN_IF_ERROR(co_await WriteLeaf(std::move(leaf)));
        co_return name;
      }
    }
  }

  // Writes `bytes` to new blocks, and appends entries like `pattern` for them to `extents`.
  Task<Status> WriteExtents(std::span<const uint8_t> bytes, Extent pattern,
                            std::vector<Extent>& extents) {
    while (!bytes.empty()) {
      CO_ASSIGN_OR_RETURN(const BlockRun run, Allocate(bytes.size() / kBlockSize));
      const auto part = bytes.first(run.count * kBlockSize);
      CO_RETURN_IF_ERROR(co_await writer_.WriteBlocks(run.block, part));
      extents.push_back({pattern.file_block, run.block, static_cast<uint8_t>(run.count),
                         pattern.height, pattern.birth_epoch,
                         ComputeChecksum(part, superblock_.volume_key)});
      pattern.file_block += run.count;
      bytes = bytes.subspan(part.size());
    }
    co_return Status();
  }

  // Returns the data extents that are still readable, in order and without overlaps. Those that may
  // have another owner are copied.
  Task<Result<std::vector<Extent>>> CollectData(const Inode& inode) {
    struct Pending {
      Extent extent;
      bool is_shared = false;
    };
    std::vector<Pending> pending;
    pending.reserve(inode.extents.size());
    for (const Extent& extent : inode.extents) {
      pending.push_back({extent});
    }
    BlockSet seen(analysis_.volume);
    std::vector<Extent> data;
    while (!pending.empty()) {
      auto [extent, is_shared] = pending.back();
      pending.pop_back();
      // A full node has no room for it.
      extent.birth_epoch = 0;
      if (!reader_.IsInBounds(extent) ||
          extent.file_block + extent.block_count > kMaxFileSize / kBlockSize) {
        continue;
      }
      is_shared = seen.Insert(extent.block, extent.block_count) > 0 || is_shared ||
                  analysis_.suspects.contested_blocks.ContainsAny(extent.block, extent.block_count);
      if (extent.height > 0) {
        CO_ASSIGN_OR_RETURN(const auto node, co_await reader_.ReadNode(extent));
        if (node && seen.MarkVisited(extent.block)) {
          for (const Extent& child : node->entries) {
            pending.push_back({child, is_shared});
          }
        }
      } else if (!is_shared) {
        data.push_back(extent);
      } else {
        CO_ASSIGN_OR_RETURN(const auto bytes, co_await reader_.ReadExtent(extent));
        CO_RETURN_IF_ERROR(co_await WriteExtents(bytes.value_or(Bytes()), extent, data));
      }
    }
    std::ranges::sort(data, {}, &Extent::file_block);
    std::vector<Extent> disjoint;
    for (const Extent& extent : data) {
      if (disjoint.empty() ||
          extent.file_block >= disjoint.back().file_block + disjoint.back().block_count) {
        disjoint.push_back(extent);
      }
    }
    co_return disjoint;
  }

  // Returns a size that hides no data.
  Task<Result<uint64_t>> ChooseSize(uint64_t size, const std::vector<Extent>& data) {
    size = size > kMaxFileSize ? 0 : size;
    if (data.empty()) {
      co_return size;
    }
    const Extent& last = data.back();
    const uint64_t end = (last.file_block + last.block_count) * kBlockSize;
    if (size >= end || end - size >= kBlockSize) {
      co_return std::max(size, end);
    }
    CO_ASSIGN_OR_RETURN(const auto bytes, co_await reader_.ReadExtent(last));
    co_return !bytes || IsZero(std::span(*bytes).last(end - size)) ? size : end;
  }

  Task<Status> RebuildTree(InodeId id) {
    CO_ASSIGN_OR_RETURN(const RecordValue value,
                        co_await reader_.ReadRecord(id.GetAddress().sector));
    std::optional<Inode> inode = value.Decode<Inode>(id.allocation_id);
    if (!inode) {
      co_return AdminVolume::MakeDamageError(id.GetAddress());
    }
    CO_ASSIGN_OR_RETURN(inode->extents, co_await CollectData(*inode));
    CO_ASSIGN_OR_RETURN(inode->size, co_await ChooseSize(inode->size, inode->extents));
    inode->block_count = 0;
    for (const Extent& extent : inode->extents) {
      inode->block_count += extent.block_count;
    }
    for (uint8_t height = 1; inode->extents.size() > Inode::kMaxExtentCount; ++height) {
      const std::vector<Extent> lower = std::exchange(inode->extents, {});
      for (std::span rest = lower; !rest.empty();) {
        const auto entries =
            rest.first(std::min<size_t>(rest.size(), superblock_.extent_node_capacity));
        CO_RETURN_IF_ERROR(co_await WriteExtents(
            *EncodeBlock(ExtentNode{{entries.begin(), entries.end()}}),
            {.file_block = entries.front().file_block, .height = height}, inode->extents));
        rest = rest.subspan(entries.size());
      }
    }
    co_return co_await writer_.WriteRecord(id.GetAddress(), *inode);
  }

  Analysis& analysis_;
  VolumeReader& reader_;
  const Superblock& superblock_;
  RepairWriter& writer_;
};

}  // namespace

Task<Status> SalvageLostInodes(Analysis& analysis, RepairWriter& writer, RepairReport& report) {
  Salvage salvage(analysis, writer);
  co_return co_await salvage.Run(report);
}

}  // namespace diskbound
