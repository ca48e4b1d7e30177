#include "tools/fsck/salvage.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>

#include "format/lost_and_found.h"
#include "format/name_hash.h"
#include "tools/admin/mkfs.h"
#include "tools/fsck/catalog_repair.h"
#include "tools/fsck/name_lookup.h"
#include "tools/fsck/parent_check.h"

namespace diskbound {
namespace {

class Salvage {
 public:
  Salvage(Analysis& analysis, RepairWriter& writer, VersionWriter& versions)
      : analysis_(analysis),
        reader_(analysis.reader),
        superblock_(analysis.superblock),
        writer_(writer),
        versions_(versions),
        space_(versions.GetSpace()) {}

  Task<Status> Run(RepairReport& report) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry directory, co_await OpenLostAndFound());
    for (const auto& [block, lost] : analysis_.lost_inodes) {
      if (analysis_.suspects.damaged_files.contains(lost.id)) {
        CO_RETURN_IF_ERROR(co_await RebuildTree(lost.id));
        analysis_.suspects.damaged_files.erase(lost.id);
      }
      CO_RETURN_IF_ERROR(co_await AddEntry(directory, lost, report));
    }
    for (const ProjectId project : analysis_.projects_without_root) {
      CO_ASSIGN_OR_RETURN(const InodeId root, co_await CreateDirectory(directory.inode, project));
      analysis_.suspects.former_names[root] = fmt::format("project-{}", project);
      CO_RETURN_IF_ERROR(co_await AddEntry(directory, {root, DT_DIR}, report));
      CO_RETURN_IF_ERROR(co_await EditProjects(analysis_, writer_, [=](ProjectEntry& entry) {
        entry.root = entry.id == project ? root : entry.root;
      }));
    }
    co_return Status();
  }

 private:
  // No snapshot has the new records, and those of `project` fail to read them.
  Task<Result<InodeId>> CreateDirectory(InodeId parent, ProjectId project) {
    CO_ASSIGN_OR_RETURN(const InodeId id, space_.AllocateRecordBlock());
    const Bytes images = EncodeEmptyDirectory(analysis_.volume, id, parent, S_IRWXU);
    CO_RETURN_IF_ERROR(co_await writer_.WriteBlocks(id.block, images));
    for (size_t index = 0; index < kDirectoryRecordCount && analysis_.epoch > 0; ++index) {
      Bytes body =
          analysis_.volume.DecodeImage(id.GetAddress(index), GetSector(images, index)).value().body;
      if (std::optional<Inode> inode = DecodeBody<Inode>(body)) {
        inode->birth_epoch = analysis_.epoch;
        inode->project = project;
        body = EncodeBody(*inode);
      }
      CO_RETURN_IF_ERROR(co_await writer_.WriteBody(id.GetAddress(index), std::move(body),
                                                    {.epoch = analysis_.epoch}));
    }
    co_return id;
  }

  // `is_new` says that the bucket at `address` has no value yet.
  template <typename Bucket>
  Task<Status> WriteBucket(RecordAddress address, Bucket bucket, bool is_new) {
    if (is_new) {
      co_return co_await writer_.WriteBody(address, EncodeBody(bucket), {.epoch = analysis_.epoch});
    }
    co_return co_await versions_.ReplaceValue(address, bucket);
  }

  // Splits the leaf if need be. The write to `leaf.address` comes last.
  Task<Status> WriteLeaf(LocatedLeaf leaf, bool is_new = false) {
    if (EncodeBody(leaf.bucket).size() <= LeafBucket::kMaxTaggedBodySize) {
      co_return co_await WriteBucket(leaf.address, leaf.bucket, is_new);
    }
    if (leaf.depth == kMaxTrieDepth) {
      co_return MakeError(ENOSPC);
    }
    CO_ASSIGN_OR_RETURN(const BlockPointer block, space_.AllocateRecordBlock());
    // Format 1 has no bucket that hashes stems.
    const HashInput input = superblock_.format_version == 1
                                ? HashInput::kName
                                : ChooseHashInput(leaf.bucket.entries, leaf.depth);
    std::array<LeafBucket, kSectorsPerBlock> children;
    for (const DirectoryEntry& entry : leaf.bucket.entries) {
      children[NameHash(entry.name, superblock_.volume_key).GetChildIndex(input, leaf.depth)]
          .entries.push_back(entry);
    }
    for (size_t index = 0; index < children.size(); ++index) {
      CO_RETURN_IF_ERROR(co_await WriteLeaf(
          {block.GetAddress(index), leaf.depth + 1, children[index]}, /*is_new=*/true));
    }
    co_return co_await WriteBucket(leaf.address, InteriorBucket{block, input}, is_new);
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
      CO_ASSIGN_OR_RETURN(const InodeId id, co_await CreateDirectory(root, kVolumeProject));
      const DirectoryEntry entry = {name, id, DT_DIR};
      leaf.bucket.entries.push_back(entry);
      CO_RETURN_IF_ERROR(co_await WriteLeaf(std::move(leaf)));
      co_return entry;
    }
  }

  // The name is the inode number and, if it is known, the former name.
  Task<Status> AddEntry(const DirectoryEntry& directory, LostInode lost, RepairReport& report) {
    constexpr size_t kMaxFormerNameSize = 200;
    std::string base = fmt::to_string(lost.id.block);
    const auto& names = analysis_.suspects.former_names;
    if (const auto found = names.find(lost.id); found != names.end()) {
      base += "-" + found->second.substr(0, kMaxFormerNameSize);
      std::ranges::replace_if(base, [](char byte) { return byte == '/' || byte == '\0'; }, '_');
    }
    for (uint64_t attempt = 0;; ++attempt) {
      const std::string name = AddSuffix(base, attempt);
      CO_ASSIGN_OR_RETURN(LocatedLeaf leaf, co_await LocateLeaf(analysis_, directory.inode, name));
      if (leaf.FindEntry(name) == nullptr) {
        const RecordFix fix = MakeParentFix(analysis_, lost.id, directory.inode, name);
        CO_RETURN_IF_ERROR(co_await versions_.ApplyFix(fix));
        leaf.bucket.entries.push_back({name, lost.id, lost.type});
        CO_RETURN_IF_ERROR(co_await WriteLeaf(std::move(leaf)));
        if (report.salvaged_inode_count++ < analysis_.options.max_listed_problem_count) {
          report.salvaged_paths.push_back(fmt::format("/{}/{}", directory.name, name));
        }
        co_return Status();
      }
    }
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
        CO_RETURN_IF_ERROR(co_await space_.WriteExtents(bytes.value_or(Bytes()), extent, data));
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
    CO_ASSIGN_OR_RETURN(inode->extents, co_await space_.WriteExtentTree(std::move(inode->extents)));
    co_return co_await versions_.ReplaceValue(id.GetAddress(), *inode);
  }

  Analysis& analysis_;
  VolumeReader& reader_;
  const Superblock& superblock_;
  RepairWriter& writer_;
  VersionWriter& versions_;
  RepairSpace& space_;
};

}  // namespace

Task<Status> SalvageLostInodes(Analysis& analysis, RepairWriter& writer, VersionWriter& versions,
                               RepairReport& report) {
  Salvage salvage(analysis, writer, versions);
  co_return co_await salvage.Run(report);
}

}  // namespace diskbound
