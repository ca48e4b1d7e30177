#include "tools/fsck/tree_check.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/concurrency.h"
#include "format/usage_records.h"
#include "tools/fsck/catalog_check.h"
#include "tools/fsck/file_check.h"
#include "tools/fsck/parent_check.h"
#include "tools/fsck/usage_check.h"
#include "tools/fsck/validity.h"

namespace diskbound {
namespace {

constexpr size_t kBatchSize = 64;
constexpr RepairStage kTreeStage = RepairStage::kStructure;

bool IsBeingReclaimed(const Inode& inode) {
  return inode.link_count == 0 &&
         (inode.mode == 0 || inode.is_removed_tree || !inode.reclaim_cursor.empty());
}

bool HasAncestor(const PathNode& file, InodeId id) {
  const PathNode* ancestor = file.parent.get();
  while (ancestor != nullptr && ancestor->id != id) {
    ancestor = ancestor->parent.get();
  }
  return ancestor != nullptr;
}

}  // namespace

Task<Status> TreeCheck::CheckBatch(std::vector<Item> batch) {
  const auto others = std::ranges::partition(batch, [this](const Item& item) {
    const auto* const entry = std::get_if<EntryItem>(&item);
    return entry != nullptr && entry->entry.type == DT_REG &&
           analysis_.reader.IsAllocatable(entry->entry.inode.block) &&
           !(analysis_.verified_files && analysis_.verified_files->IsOtherFile(entry->entry.inode));
  });
  std::vector<PlainFile> files;
  files.reserve(batch.size());
  for (const Item& item : std::span(batch.begin(), others.begin())) {
    files.push_back({std::get<EntryItem>(item).directory, std::get<EntryItem>(item).entry});
  }
  CO_RETURN_IF_ERROR(co_await plain_files_.Check(files));
  std::vector<Item> unchecked(std::move_iterator(others.begin()), std::move_iterator(others.end()));
  for (size_t index = 0; index < files.size(); ++index) {
    if (files[index].state == PlainFile::State::kUnchecked) {
      unchecked.push_back(std::move(batch[index]));
      continue;
    }
    ++analysis_.report.used_inode_count;
    if (files[index].state == PlainFile::State::kDamagedTree) {
      analysis_.suspects.damaged_files.insert(files[index].entry.inode);
    }
    RemoveEntryIfDamaged(std::get<EntryItem>(batch[index]));
  }
  analysis_.ReportProgress("inodes");
  co_return co_await ForEachConcurrently(unchecked, kBatchSize, [this](Item& item) {
    auto* const entry = std::get_if<EntryItem>(&item);
    return entry ? CheckEntry(std::move(*entry))
                 : tries_.CheckTrieBlock(std::get<TrieItem>(std::move(item)));
  });
}

Task<Status> TreeCheck::DrainWork() {
  const auto process = [this](std::vector<Item> batch) { return CheckBatch(std::move(batch)); };
  do {
    for (EntryItem& item : std::exchange(deferred_entries_, {})) {
      item.is_deferred = true;
      work_.Push(std::move(item));
    }
    CO_RETURN_IF_ERROR(co_await work_.Drain(kInodeConcurrency / kBatchSize, kBatchSize, process));
  } while (!deferred_entries_.empty());
  plain_files_.CollectFindings();
  co_return Status();
}

Task<Status> TreeCheck::CheckRoot() {
  const InodeId id = analysis_.superblock.GetRootInode();
  const PathNode root(nullptr, "", id);
  CO_ASSIGN_OR_RETURN(RecordValue value,
                      co_await analysis_.reader.ReadRecord(id.GetAddress().sector));
  std::optional<Inode> inode = value.Decode<Inode>(id.allocation_id);
  if (!inode || !HasFileType(*inode) || !S_ISDIR(inode->mode)) {
    CO_ASSIGN_OR_RETURN(inode, co_await ReconstructInode(root, std::move(value)));
  }
  CheckParent(analysis_, root, *inode, id);
  CO_RETURN_IF_ERROR(co_await CheckInode(root, *inode));
  co_return co_await DrainWork();
}

Task<Status> TreeCheck::CheckRemovedTrees() {
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      analysis_.removed_trees, kInodeConcurrency, [this](const auto& tree) {
        return tries_.CheckDirectory(std::make_shared<PathNode>(nullptr, "", tree.first),
                                     &tree.second);
      }));
  co_return co_await DrainWork();
}

Task<Result<std::optional<Inode>>> TreeCheck::ReconstructInode(const PathNode& file,
                                                               RecordValue value) {
  const InodeId id = file.id;
  const bool is_root = id == analysis_.superblock.GetRootInode();
  CO_ASSIGN_OR_RETURN(const RecordValue bucket,
                      co_await analysis_.reader.ReadRecord(id.GetAddress(kRootBucketIndex).sector));
  std::optional<Inode> inode = value.Decode<Inode>(id.allocation_id);
  // The owner and the permissions are unknown, so only root gets access.
  const auto project = analysis_.projects.find(id);
  const bool is_project_root = project != analysis_.projects.end();
  if (is_root || is_project_root || bucket.IsBucket(id.allocation_id)) {
    inode = {.mode = S_IFDIR | S_IRWXU,
             .link_count = 1,
             .access_time = analysis_.volume.runtime.GetWallTime(),
             .parent = file.parent ? file.parent->id : id,
             .project = is_project_root ? project->second.id : kVolumeProject};
  } else if (inode) {
    inode->mode = S_IFREG | S_IRUSR | S_IWUSR;
    inode->uid = 0;
  } else {
    co_return std::nullopt;
  }
  analysis_.Report(ProblemType::kBadInode, file, "its record is damaged or has an invalid mode");
  analysis_.AddFix(ReplaceRecord(kTreeStage, id.GetAddress(), *inode));
  co_return inode;
}

Task<Status> TreeCheck::CheckInode(const PathNode& file, const Inode& inode) {
  CheckReport& report = analysis_.report;
  if (file.id != analysis_.superblock.GetRootInode()) {
    report.used_block_count += analysis_.MarkRecordBlock(file, file.id.block);
    report.directory_count += S_ISDIR(inode.mode) ? 1 : 0;
    ++report.used_inode_count;
  }
  if (analysis_.verified_files && S_ISREG(inode.mode)) {
    analysis_.verified_files->AddOtherFile(file.id);
  }
  link_counts_.CountFirstLink(file, inode);
  CO_ASSIGN_OR_RETURN(const FileSummary summary,
                      co_await CheckFileContents(analysis_, file, inode, /*is_orphan=*/false));
  report.used_block_count += summary.block_count;
  if (summary.has_damaged_tree) {
    analysis_.suspects.damaged_files.insert(file.id);
  }
  const ProjectId project = GetChargedProject(file.parent.get(), inode);
  analysis_.project_usage[project] += GetChargedUsage(file.id, inode);
  if (S_ISDIR(inode.mode)) {
    CheckProjectRoot(analysis_, file, inode);
    auto directory = std::make_shared<PathNode>(file.parent, file.name, file.id);
    directory->project = IsProjectRoot(inode) ? inode.project : project;
    co_return co_await tries_.CheckDirectory(std::move(directory));
  }
  co_return Status();
}

Task<Status> TreeCheck::CheckEntry(EntryItem item) {
  const InodeId id = item.entry.inode;
  const PathNode file(item.directory, item.entry.name, id);
  if (analysis_.verified_files && item.entry.type == DT_REG) {
    analysis_.verified_files->AddOtherFile(id);
  }
  if (id == analysis_.superblock.GetRootInode() || (item.is_deferred && HasAncestor(file, id))) {
    analysis_.Report(ProblemType::kDirectoryCycle, file, "the directory contains itself");
    tries_.RemoveEntry(item);
    co_return Status();
  }
  std::optional<Inode> inode;
  if (analysis_.reader.IsAllocatable(id.block)) {
    CO_ASSIGN_OR_RETURN(RecordValue value,
                        co_await analysis_.reader.ReadRecord(id.GetAddress().sector));
    inode = value.Decode<Inode>(id.allocation_id);
    if (inode ? !HasFileType(*inode) && !IsBeingReclaimed(*inode) : value.body.empty()) {
      CO_ASSIGN_OR_RETURN(inode, co_await ReconstructInode(file, std::move(value)));
    }
  }
  if (!inode || IsBeingReclaimed(*inode)) {
    analysis_.Report(ProblemType::kDanglingEntry, file, "it is free, deleted or damaged");
    ++analysis_.dangling_entry_count;
    analysis_.has_lost_entries |= item.entry.type == DT_DIR;
    tries_.RemoveEntry(item);
    co_return Status();
  }
  if (S_ISDIR(inode->mode) && inode->parent != item.directory->id && !item.is_deferred) {
    deferred_entries_.push_back(std::move(item));
    co_return Status();
  }
  if (const uint8_t type = IFTODT(inode->mode); type != item.entry.type) {
    analysis_.Report(ProblemType::kWrongEntryType, file,
                     fmt::format("it has type {}, but its entry has {}", type, item.entry.type));
    analysis_.AddFix(EditRecord<LeafBucket>(
        RepairStage::kAccounting, item.bucket, [entry = item.entry, type](LeafBucket& leaf) {
          std::ranges::replace(leaf.entries, entry, DirectoryEntry{entry.name, entry.inode, type});
        }));
  }
  if (analysis_.owned_blocks.MarkVisited(id.block)) {
    CheckParent(analysis_, file, *inode, item.directory->id);
    CO_RETURN_IF_ERROR(co_await CheckInode(file, *inode));
  } else {
    CheckAdditionalEntry(item, file, *inode);
  }
  RemoveEntryIfDamaged(item);
  co_return Status();
}

// A salvaged file has holes where data was lost, so it must not keep its name.
void TreeCheck::RemoveEntryIfDamaged(const EntryItem& item) {
  const absl::flat_hash_set<InodeId>& files = analysis_.suspects.damaged_files;
  if (!files.empty() && files.contains(item.entry.inode)) {
    tries_.RemoveEntry(item);
  }
}

void TreeCheck::CheckAdditionalEntry(const EntryItem& item, const PathNode& file,
                                     const Inode& inode) {
  if (S_ISDIR(inode.mode) && HasAncestor(file, file.id)) {
    analysis_.Report(ProblemType::kDirectoryCycle, file, "the directory contains itself");
    tries_.RemoveEntry(item);
  } else if (analysis_.lost_inodes.erase(file.id.block) > 0) {
    // This entry takes the place of the one in lost+found that was counted.
    CheckParent(analysis_, file, inode, item.directory->id);
  } else if (S_ISDIR(inode.mode)) {
    analysis_.Report(ProblemType::kWrongLinkCount, file, "the directory has a second entry");
    tries_.RemoveEntry(item);
  } else {
    link_counts_.CountFurtherLink(file, inode);
  }
}

Task<Status> TreeCheck::CheckDetached(std::vector<std::pair<InodeId, Inode>> inodes) {
  const auto check_inode = [&](uint64_t index) -> Task<Status> {
    auto& [id, inode] = inodes[index];
    if (!analysis_.owned_blocks.MarkVisited(id.block)) {
      co_return Status();
    }
    const PathNode file(nullptr, "", id);
    if (!HasFileType(inode)) {
      CO_ASSIGN_OR_RETURN(
          const std::optional<Inode> substitute,
          co_await ReconstructInode(file, {id.allocation_id, {}, EncodeBody(inode)}));
      inode = *substitute;
    }
    analysis_.lost_inodes[id.block] = {id, static_cast<uint8_t>(IFTODT(inode.mode))};
    co_return co_await CheckInode(file, inode);
  };
  const auto others = std::ranges::partition(
      inodes, [](const auto& element) { return !S_ISREG(element.second.mode); });
  const size_t directory_count = inodes.size() - others.size();
  // One at a time, or each directory of a detached cycle would pass as the child of another.
  for (size_t index = 0; index < directory_count; ++index) {
    CO_RETURN_IF_ERROR(co_await check_inode(index));
    CO_RETURN_IF_ERROR(co_await DrainWork());
  }
  co_return co_await RunConcurrently(others.size(), kInodeConcurrency, [&](uint64_t index) {
    return check_inode(directory_count + index);
  });
}

void TreeCheck::Finish() {
  for (const auto& [block, lost] : analysis_.lost_inodes) {
    analysis_.Report(ProblemType::kLeakedInode, PathNode(nullptr, "", lost.id),
                     "it has links, but no entry points to it");
  }
  link_counts_.ReportMismatches();
}

}  // namespace diskbound
