#include "node/operations/quota_checks.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/directory/listing.h"
#include "node/operations/project_root.h"
#include "node/operations/space_checks.h"
#include "node/quota/usage_reader.h"

namespace diskbound {
namespace {

// A call walks at most this many inodes. During a rename, the kernel holds its locks.
constexpr uint64_t kMaxCountedInodeCount = 100'000;

// How many more blocks a file with the committed value `inode` can have at `size`.
int64_t CountMissingBlocks(const Inode& inode, uint64_t size) {
  return static_cast<int64_t>(GetBlockCount(size) -
                              std::min(GetBlockCount(size), inode.block_count));
}

int64_t GetBufferedGrowth(const File& file) {
  if (!file.buffer) {
    return 0;
  }
  return std::min<int64_t>(
      file.buffer->GetAddedBlockCount(),
      CountMissingBlocks(file.buffer->GetLockedInode().GetValue(), file.buffer->GetSize()));
}

bool HasChargedWrites(const File& file, ProjectId project) {
  return file.quota_project == project && file.buffer && file.buffer->HasWrites() &&
         file.buffer->GetLockedInode().GetValue().link_count > 0;
}

Task<Status> ReduceToQuota(Node& node, Session& session, InodeId id, SpaceStatistics& space) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  if (IsSnapshotInode(id) ||
      std::ranges::none_of(catalog->GetProjects(), &ProjectEntry::HasLimit)) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.reader.ReadValue<Inode>(id.GetAddress()));
  const ProjectEntry* project = catalog->FindProject(inode.project);
  if (!HasStoredProject(inode)) {
    const Credentials root;
    CO_ASSIGN_OR_RETURN(const auto enclosing,
                        co_await FindEnclosingProject(node, session, root, *catalog,
                                                      S_ISDIR(inode.mode) ? id : inode.parent));
    project = catalog->FindProject(enclosing.first.id);
  }
  if (project == nullptr || !project->HasLimit() || project->count_epoch == 0) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Usage used, co_await ReadProjectUsage(node.reader, *catalog, *project));
  const auto get_remainder = [](uint64_t limit, uint64_t count) {
    return limit - std::min(limit, count);
  };
  if (project->max_files != 0) {
    space.inode_count = used.inode_count;
    space.available_inode_count =
        std::min(space.available_inode_count, get_remainder(project->max_files, used.inode_count));
  }
  if (project->max_bytes != 0) {
    const uint64_t remainder = get_remainder(project->max_bytes / kBlockSize, used.block_count);
    const uint64_t user_count = space.available_block_count - space.root_block_count;
    space.free_block_count = std::min(space.free_block_count, remainder);
    space.available_block_count = std::min(space.available_block_count, remainder);
    space.root_block_count = space.available_block_count - std::min(user_count, remainder);
    space.capacity = used.block_count + space.free_block_count;
  }
  co_return Status();
}

Task<Status> CountLiveTree(Node& node, Session& session, InodeId root, StoredProjectVisitor visit,
                           TreeCount& count) {
  const CallContext& call = co_await GetCallContext();
  const TreeSource source = {
      .read_entries = [&](InodeId directory) -> Task<Result<std::vector<DirectoryEntry>>> {
        CO_RETURN_IF_ERROR(call.CheckNotCancelled());
        co_return co_await ReadEntries(session, node.trie, directory);
      },
      .read_inode = [&](InodeId file) { return node.reader.ReadValue<Inode>(file.GetAddress()); }};
  co_return co_await CountTree(source, root, kMaxCountedInodeCount, visit, count);
}

Task<Status> RequestProjectRecount(Node& node, Session& session, ProjectId id) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  const ProjectEntry* const project = catalog->FindProject(id);
  co_return project != nullptr
      ? co_await node.recounter.RequestRecount(session, project->root, /*only_if_counted=*/true)
      : Status();
}

}  // namespace

Task<> RecountAfterTreeRemoval(Node& node, Session& session, InodeId directory) {
  const auto project = co_await FindChargedProject(session, directory);
  Status status = project.map([](const auto&) {});
  if (project && *project) {
    status = co_await RequestProjectRecount(node, session, **project);
  }
  if (!status) {
    spdlog::warn("the project of directory {} may need `project recount`: {}", directory.block,
                 status.error().ToString());
  }
}

int64_t CountBufferedBlocks(Node& node, ProjectId project) {
  int64_t count = 0;
  for (const auto& [id, lock] : node.locks.GetHeldLocks()) {
    count += HasChargedWrites(*lock.file, project) ? GetBufferedGrowth(*lock.file) : 0;
  }
  return count;
}

Task<Result<QuotaGate::Admission>> AdmitFileWrite(Node& node, Session& session,
                                                  std::shared_ptr<File> file,
                                                  std::optional<uint64_t> offset, size_t size) {
  if (!HasQuota(session)) {
    co_return nullptr;
  }
  std::optional<Inode> inode;
  if (file->buffer) {
    inode = file->buffer->GetLockedInode().GetValue();
  } else {
    CO_ASSIGN_OR_RETURN(inode, co_await node.reader.ReadValue<Inode>(file->id.GetAddress()));
  }
  const uint64_t file_size = file->buffer ? file->buffer->GetSize() : inode->size;
  const int64_t buffered_count = GetBufferedGrowth(*file);
  // A file without a name is charged to no project, but must fit in the last one that it had.
  if (const auto unnamed = node.files.FindUnnamedFile(file->id); unnamed || inode->link_count > 0) {
    CO_ASSIGN_OR_RETURN(file->quota_project,
                        co_await (unnamed ? FindChargedProject(session, unnamed->directory)
                                          : FindChargedProject(session, *inode)));
  }
  const uint64_t begin = std::min(offset.value_or(file_size), kMaxFileSize);
  const int64_t block_count = std::min<int64_t>(
      GetBlockCount(begin + size) - begin / kBlockSize,
      CountMissingBlocks(*inode, std::max(file_size, begin + size)) - buffered_count);
  if (block_count <= 0 || !file->quota_project || !HasQuota(session, file->quota_project)) {
    co_return nullptr;
  }
  const ProjectId project = *file->quota_project;
  const auto commit_writes = [&] {
    return CommitSelectedWrites(
        node, session, [project](const File& other) { return HasChargedWrites(other, project); });
  };
  const auto admit_blocks = [&](int64_t count) {
    return node.quotas.AdmitWrite(
        session, project, count,
        inode->link_count == 0 ? static_cast<int64_t>(inode->block_count) + buffered_count : 0,
        commit_writes);
  };
  const Result<QuotaGate::Admission> admission = co_await admit_blocks(block_count);
  // `block_count` assumes that the holes of a sparse file are in the range of this write.
  if (!HasErrorCode(admission, EDQUOT) || file->IsUnstored() ||
      begin / kBlockSize >= GetBlockCount(file_size)) {
    co_return admission;
  }
  CO_ASSIGN_OR_RETURN(const uint64_t hole_count,
                      co_await CountHoleBlocks(node, session, file->id, begin / kBlockSize,
                                               GetBlockCount(begin + size)));
  if (std::cmp_greater_equal(hole_count, block_count)) {
    co_return admission;
  }
  co_return co_await admit_blocks(static_cast<int64_t>(hole_count));
}

Task<> RetainQuotaProject(Node& node, Session& session, InodeId id, InodeId directory) {
  const std::shared_ptr<File> file = node.files.FindFile(id);
  if (file && !file->quota_project && HasQuota(session)) {
    file->quota_project = (co_await FindChargedProject(session, directory)).value_or(std::nullopt);
  }
}

Task<Status> TransferStoredProjects(Node& node, Session& session, InodeId directory,
                                    ProjectId project) {
  const auto transfer_file = [&](InodeId id, const Inode& /*inode*/) {
    return StoreFileProject(session, id, project);
  };
  TreeCount count;
  co_return co_await CountLiveTree(node, session, directory, transfer_file, count);
}

Task<> ApplyQuota(Node& node, Session& session, InodeId id, SpaceStatistics& space) {
  // The volume's figures are also right for a file that has been removed.
  std::ignore = co_await ReduceToQuota(node, session, id, space);
}

Task<Status> DirectoryTransfers::AddMove(Transaction& transaction, InodeId id, InodeId source,
                                         InodeId target) {
  CO_ASSIGN_OR_RETURN(const auto from, co_await FindChargedProject(session_, source));
  CO_ASSIGN_OR_RETURN(const auto to, co_await FindChargedProject(session_, target));
  const CatalogPointer catalog = session_.GetCoverage().GetCatalog();
  const auto is_counted = [&](ProjectId project) {
    return catalog->GetMarkEpoch(project, transaction.GetEpoch()) != 0;
  };
  if (!catalog || !from || !to || from == to || (!is_counted(*from) && !is_counted(*to))) {
    co_return Status();
  }
  const auto tree = trees_.find(id);
  if (tree == trees_.end()) {
    missing_tree_ = id;
    co_return MakeError(ErrorKind::kLockHeld);
  }
  transaction.GetAllocationLog().moved_usage[*from] += -tree->second.count.usage;
  transaction.GetAllocationLog().moved_usage[*to] += tree->second.count.usage;
  CountBranch("quota.directory_transferred");
  transfers_.push_back({id, *from, *to, transaction.GetEpoch()});
  co_return Status();
}

Task<Status> DirectoryTransfers::CountMissingTree() {
  const InodeId id = std::exchange(missing_tree_, std::nullopt).value();
  CountedTree& tree = trees_[id];
  const auto add_file = [&](InodeId file, const Inode& /*inode*/) -> Task<Status> {
    tree.stored_project_files.push_back(file);
    co_return Status();
  };
  co_return co_await CountLiveTree(node_, session_, id, add_file, tree.count);
}

Task<Status> DirectoryTransfers::FinishTransfer(Transfer transfer) {
  constexpr size_t kConcurrency = 16;
  // The cut makes every node forget the ancestors that it knows.
  CO_RETURN_IF_ERROR(co_await session_.GetRunner().GetEpochGate().EndEpoch(transfer.epoch));
  const CountedTree& tree = trees_.at(transfer.directory);
  if (!tree.count.is_partial) {
    co_return co_await ForEachConcurrently(
        tree.stored_project_files, kConcurrency,
        [&](InodeId id) { return StoreFileProject(session_, id, transfer.target); });
  }
  CO_RETURN_IF_ERROR(co_await RequestProjectRecount(node_, session_, transfer.source));
  co_return co_await RequestProjectRecount(node_, session_, transfer.target);
}

Task<> DirectoryTransfers::FinishTransfers() {
  for (const Transfer& transfer : transfers_) {
    if (const Status status = co_await FinishTransfer(transfer); !status) {
      spdlog::warn("projects {} and {} may need `project recount` after a move of directory {}: {}",
                   transfer.source, transfer.target, transfer.directory.block,
                   status.error().ToString());
    }
  }
}

}  // namespace diskbound
