#include "node/operations/quota_checks.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/directory/listing.h"
#include "node/lock/flushed_inode.h"
#include "node/operations/project_root.h"
#include "node/operations/space_checks.h"
#include "node/quota/usage_reader.h"

namespace diskbound {
namespace {

// How long a call walks a tree, unless a quota depends on the result. During a rename, the kernel
// holds its locks.
constexpr Duration kTreeWalkTimeout = std::chrono::seconds(1);

// Within this many blocks of a limit, the estimates of concurrent overwrites could fill the rest.
constexpr int64_t kExactAdmissionBlockCount = (256 << 20) / kBlockSize;

// Keeps the previous project if `project` is unknown.
void SetQuotaProject(Node& node, File& file, std::optional<ProjectId> project) {
  if (project && std::exchange(file.quota_project, project) != project) {
    node.locks.GetBufferedBlocks().UpdateFile(file);
  }
}

// For a linked `inode`. Returns whether a project is charged for it.
Task<Result<bool>> UpdateQuotaProject(Node& node, Session& session, File& file,
                                      const Inode& inode) {
  if (!HasCountedProject(session)) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, inode));
  SetQuotaProject(node, file, project);
  co_return project.has_value();
}

struct FormerProject {
  // Nothing after a read error, and with `is_freed`.
  std::optional<ProjectId> project;
  bool is_in_removed_tree = false;
  // An ancestor does not exist any more.
  bool is_freed = false;
};

// Finds the project that contains `directory`, or did before its removal or that of an ancestor.
Task<FormerProject> FindFormerProject(Node& node, Session& session, InodeId directory) {
  const InodeId root = node.volume.GetSuperblock().GetRootInode();
  FormerProject former;
  std::set<InodeId> visited;
  for (InodeId id = directory; visited.insert(id).second;) {
    if (id == InodeId()) {
      former.is_freed = true;
      break;
    }
    const Result<Inode> inode = co_await session.GetReader().ReadValue<Inode>(id.GetAddress());
    if (!inode) {
      former.is_freed = HasErrorCode(inode, ESTALE);
      break;
    }
    if (id == root || IsProjectRoot(*inode)) {
      former.project = inode->project;
      break;
    }
    former.is_in_removed_tree = former.is_in_removed_tree || inode->is_removed_tree;
    id = inode->parent;
  }
  co_return former;
}

// Returns null if the project of the inode `id` is unknown.
Task<Result<const ProjectEntry*>> FindQuotaProject(Node& node, Session& session,
                                                   const Catalog& catalog, InodeId id) {
  const std::shared_ptr<File> file = node.files.FindFile(id);
  const ProjectEntry* const recorded =
      file && file->quota_project ? catalog.FindProject(*file->quota_project) : nullptr;
  if (node.files.FindUnnamedFile(id)) {
    co_return recorded;
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.reader.ReadValue<Inode>(id.GetAddress()));
  if (inode.link_count == 0) {
    co_return recorded;
  }
  if (HasStoredProject(inode)) {
    co_return catalog.FindProject(inode.project);
  }
  const Credentials root;
  CO_ASSIGN_OR_RETURN(const auto enclosing,
                      co_await FindEnclosingProject(node, session, root, catalog,
                                                    S_ISDIR(inode.mode) ? id : inode.parent));
  co_return catalog.FindProject(enclosing.first.id);
}

Task<Status> ReduceToQuota(Node& node, Session& session, InodeId id, SpaceStatistics& space) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  if (IsSnapshotInode(id) ||
      std::ranges::none_of(catalog->GetProjects(), &ProjectEntry::HasLimit)) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const ProjectEntry* const project,
                      co_await FindQuotaProject(node, session, *catalog, id));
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

// Stops once it has taken `timeout`. With `includes_peer_writes`, peers commit the files that it
// finds locked.
Task<Status> CountLiveTree(Node& node, Session& session, InodeId root, StoredProjectVisitor visit,
                           TreeCount& count, Duration timeout, bool includes_peer_writes = false) {
  const CallContext& call = co_await GetCallContext();
  Runtime& runtime = node.volume.GetRuntime();
  Duration elapsed{};
  Instant previous_time = runtime.Now();
  const auto has_timed_out = [&] {
    // A stall says nothing about the size of the tree.
    const Instant now = runtime.Now();
    elapsed += std::min(now - std::exchange(previous_time, now), timeout / 4);
    return elapsed > timeout;
  };
  const TreeSource source = {
      .read_entries = [&](InodeId directory) -> Task<Result<std::vector<DirectoryEntry>>> {
        CO_RETURN_IF_ERROR(session.IsRevoked() ? MakeError(ErrorKind::kRevoked)
                                               : call.CheckNotCancelled());
        co_return co_await ReadEntries(session, node.trie, directory);
      },
      .read_inode =
          [&](InodeId file) {
            return includes_peer_writes ? ReadFlushedInode(session, file)
                                        : node.reader.ReadValue<Inode>(file.GetAddress());
          },
      .should_stop = has_timed_out};
  co_return co_await CountTree(source, root, visit, count);
}

Task<Status> StoreTreeProject(Node& node, Session& session, InodeId directory) {
  const auto transfer_file = [&](const StoredProjectFile& file) -> Task<Status> {
    // The directory may move again.
    CO_ASSIGN_OR_RETURN(const auto project, co_await FindChargedProject(session, directory));
    if (!project || file.project == project) {
      co_return Status();
    }
    const Status status = co_await StoreFileProject(session, node.recount_requests, file, *project);
    co_return IsDamage(status) ? Status() : status;
  };
  CO_RETURN_IF_ERROR(co_await session.GetRunner().GetEpochGate().WaitUntilOpen());
  TreeCount count;
  co_return co_await CountLiveTree(node, session, directory, transfer_file, count, Duration::max());
}

Task<> RunTreeTransfer(Node& node, Session& session, InodeId directory,
                       std::function<Task<>()> on_success, std::shared_ptr<Event> finished) {
  if (const Status status = co_await StoreTreeProject(node, session, directory); !status) {
    spdlog::warn(
        "files with several links below directory {} stay charged to their previous "
        "project until `project recount` of the new one: {}",
        directory.block, status.error().ToString());
  } else if (on_success) {
    co_await on_success();
  }
  finished->Set();
}

// Returns an upper bound of the blocks that a write of [begin, end) adds to `file`, whose committed
// value is `inode`.
int64_t EstimateGrowth(const File& file, const Inode& inode, uint64_t begin, uint64_t end) {
  const uint64_t size = file.buffer ? file.buffer->GetSize() : inode.size;
  // Only a buffered write makes the size exceed the committed one, so the buffer has that block.
  const uint64_t first_block =
      size > inode.size && begin == size ? GetBlockCount(begin) : begin / kBlockSize;
  // The other buffered blocks may be overwrites.
  const uint64_t added_count = file.buffer ? file.buffer->GetAddedBlockCount() : 0;
  const auto filled_count =
      static_cast<int64_t>(added_count - std::min(added_count, inode.block_count));
  return std::min<int64_t>(GetBlockCount(end) - first_block,
                           CountMissingBlocks(inode, std::max(size, end)) - filled_count);
}

// Like CountHoleBlocks, but does not read the inode while this node has the write lock of `file`.
Task<Result<uint64_t>> CountWrittenHoleBlocks(Node& node, Session& session, const File& file,
                                              uint64_t begin, uint64_t end) {
  if (file.buffer) {
    // A concurrent commit can replace the extents, and free the blocks of their tree.
    const ExtentList extents = file.buffer->GetLockedInode().GetValue().extents;
    if (const auto count = co_await CountUnmappedBlocks(node.data, extents, begin, end)) {
      co_return *count;
    }
  }
  co_return co_await CountHoleBlocks(node, session, file.id, begin, end);
}

// Returns an upper bound of the blocks of this node's uncharged files that must fit in `project`.
// With `only_unnamed`, omits the files that have had a name, which peers may be writing too.
int64_t CountUnchargedBlocks(Node& node, ProjectId project, bool only_unnamed = false) {
  int64_t count = 0;
  for (auto entry = node.uncharged_files.begin(); entry != node.uncharged_files.end();) {
    auto& [id, uncharged] = *entry;
    const std::shared_ptr<File> file = uncharged.file.lock();
    if (!file || file->handle_count == 0 ||
        (uncharged.is_unnamed && !node.files.FindUnnamedFile(id))) {
      entry = node.uncharged_files.erase(entry);
      continue;
    }
    ++entry;
    if (only_unnamed && !uncharged.is_unnamed) {
      continue;
    }
    if (file->buffer) {
      const Inode& inode = file->buffer->GetLockedInode().GetValue();
      // BufferedBlocks has the writes to a linked file in a removed tree.
      count += file->quota_project != project
                   ? 0
                   : static_cast<int64_t>(inode.block_count) +
                         (inode.link_count == 0 ? GetBufferedGrowth(*file) : 0);
    } else {
      count += file->quota_project == project ? uncharged.block_count : 0;
    }
  }
  return count;
}

// Replaces UnchargedFile::block_count by the committed count, for each file of `project` whose
// write lock this node has released. With `only_changed`, omits those that it has not locked since.
Task<> ReadUnchargedFiles(Node& node, ProjectId project, bool only_changed) {
  for (const auto& [id, uncharged] : std::map(node.uncharged_files)) {
    const std::shared_ptr<File> file = uncharged.file.lock();
    if (!file || file->buffer || file->quota_project != project ||
        (only_changed && uncharged.read_lock_count == file->lock_count)) {
      continue;
    }
    const uint64_t lock_count = file->lock_count;
    const Result<Inode> inode = co_await node.reader.ReadValue<Inode>(id.GetAddress());
    if (const auto entry = node.uncharged_files.find(id);
        inode && entry != node.uncharged_files.end() &&
        entry->second.block_count == uncharged.block_count) {
      entry->second.block_count = static_cast<int64_t>(inode->block_count);
      entry->second.read_lock_count = lock_count;
    }
  }
}

// Replaces the upper bounds of CountUnchargedBlocks by exact counts.
Task<Status> RefreshUnchargedFiles(Node& node, Session& session, ProjectId project) {
  CO_RETURN_IF_ERROR(
      co_await CommitSelectedWrites(node, session, {WriteSelection::Kind::kStored, project}));
  co_await ReadUnchargedFiles(node, project, /*only_changed=*/false);
  co_return Status();
}

// As QuotaGate::BufferedWrites::commit.
Task<Result<bool>> CommitChargedWrites(Node& node, Session& session, ProjectId project) {
  const WriteSelection selection = {WriteSelection::Kind::kCharged, project};
  const SharedCommits& commits =
      node.shared_commits.try_emplace(selection, node.volume.GetRuntime()).first->second;
  const uint64_t failure_count = commits.failure_count;
  CO_RETURN_IF_ERROR(co_await CommitSelectedWrites(node, session, selection));
  co_return commits.failure_count == failure_count;
}

// Admits `block_count` further blocks of a file whose `quota_project` has a limit.
Task<Result<QuotaGate::Admission>> AdmitBlocks(Node& node, Session& session, ProjectId project,
                                               int64_t block_count, bool is_charged) {
  const auto commit_writes = [&] { return CommitChargedWrites(node, session, project); };
  if (is_charged) {
    co_return co_await node.quotas.AdmitWrite(session, project, block_count, std::nullopt,
                                              commit_writes);
  }
  CO_ASSIGN_OR_RETURN(
      const QuotaGate::Admission admission,
      co_await node.quotas.AdmitWrite(session, project, block_count,
                                      CountUnchargedBlocks(node, project), commit_writes));
  // No buffer has the blocks until the admission ends.
  node.admitted_uncharged_counts[project] += block_count;
  const QuotaGate::Admission counted_admission(
      &node, [admission, &node, project, block_count](const void*) {
        node.admitted_uncharged_counts[project] -= block_count;
      });
  co_await node.quotas.ReportUnchargedBlocks(
      session, project,
      [&node, project] {
        return CountUnchargedBlocks(node, project, /*only_unnamed=*/true) +
               node.admitted_uncharged_counts[project];
      },
      [&node, project] { return ReadUnchargedFiles(node, project, /*only_changed=*/true); });
  co_return counted_admission;
}

// Repeats AdmitBlocks after EDQUOT, once RefreshUnchargedFiles has made this node's counts exact.
Task<Result<QuotaGate::Admission>> ReadmitBlocks(Node& node, Session& session, ProjectId project,
                                                 int64_t block_count, bool is_charged) {
  const CallContext& call = co_await GetCallContext();
  Membership& membership = session.GetMembership();
  const auto is_recovering = [](const SlotEntry& slot) {
    return slot.value.state == SlotState::kRecovering;
  };
  std::optional<GracePeriod> grace_period;
  while (true) {
    // A report can include a linked or closed file until its node has sent further heartbeats, or
    // until a takeover has closed that node's journal.
    const bool are_reports_current = grace_period && membership.HasEnded(*grace_period) &&
                                     std::ranges::none_of(membership.GetTable(), is_recovering);
    Result<QuotaGate::Admission> admission =
        co_await AdmitBlocks(node, session, project, block_count, is_charged);
    if (!HasErrorCode(admission, EDQUOT) || is_charged || are_reports_current ||
        !node.quotas.HasPeerReports(session, project)) {
      co_return admission;
    }
    CountBranch("quota.peer_report_awaited");
    if (grace_period) {
      std::ignore = co_await membership.WaitForHeartbeat();
    } else {
      grace_period = co_await membership.StartGracePeriod();
    }
    CO_RETURN_IF_ERROR(session.IsRevoked() ? MakeError(ErrorKind::kRevoked)
                                           : call.CheckNotCancelled());
  }
}

// Fails with EDQUOT if the committed usage of `project` has reached its limit of bytes.
Task<Status> CheckCommittedUsage(Node& node, Session& session, ProjectId project) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await node.catalog.Read());
  const ProjectEntry* const entry = catalog->FindProject(project);
  if (entry == nullptr || entry->max_bytes == 0 || entry->count_epoch == 0) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Usage used,
                      co_await ReadProjectUsage(session.GetReader(), *catalog, *entry));
  co_return std::cmp_less(used.block_count, entry->max_bytes / kBlockSize) ? Status()
                                                                           : MakeError(EDQUOT);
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
    spdlog::warn("cannot yet recount the project of directory {}: {}", directory.block,
                 status.error().ToString());
  }
}

UnchargedFile& AddUnchargedFile(Node& node, const std::shared_ptr<File>& file, const Inode& inode) {
  const Inode& current = file->buffer ? file->buffer->GetLockedInode().GetValue() : inode;
  return node.uncharged_files[file->id] = {
             file, node.files.FindUnnamedFile(file->id) != nullptr,
             static_cast<int64_t>(current.block_count) + GetBufferedGrowth(*file)};
}

Task<Result<bool>> TrackWrittenFile(Node& node, Session& session, std::shared_ptr<File> file,
                                    const Inode& inode) {
  if (!HasQuota(session)) {
    co_return true;
  }
  // A file without a name is charged to no project, but must fit in the last one that it had.
  bool is_charged = false;
  if (const std::shared_ptr<const UnnamedFile> unnamed = node.files.FindUnnamedFile(file->id)) {
    co_await RecordQuotaProject(node, session, file->id, unnamed->directory);
  } else if (inode.link_count > 0) {
    CO_ASSIGN_OR_RETURN(is_charged, co_await UpdateQuotaProject(node, session, *file, inode));
  }
  if (is_charged) {
    node.uncharged_files.erase(file->id);
  } else if (file->quota_project && HasQuota(session, file->quota_project)) {
    AddUnchargedFile(node, file, inode);
  }
  co_return is_charged;
}

Task<Status> CheckQuotaHasRoom(Node& node, Session& session, ProjectId project, bool is_charged) {
  if (!HasQuota(session, project)) {
    co_return Status();
  }
  Result<QuotaGate::Admission> admission =
      co_await AdmitBlocks(node, session, project, 1, is_charged);
  if (HasErrorCode(admission, EDQUOT)) {
    // AdmitBlocks has committed the earlier writebacks. It also counts the later ones, which may be
    // overwrites.
    if (is_charged) {
      co_return co_await CheckCommittedUsage(node, session, project);
    }
    CO_RETURN_IF_ERROR(co_await RefreshUnchargedFiles(node, session, project));
    admission = co_await ReadmitBlocks(node, session, project, 1, is_charged);
  }
  co_return admission.map([](const auto&) {});
}

Task<Result<QuotaGate::Admission>> AdmitFileWrite(Node& node, Session& session,
                                                  std::shared_ptr<File> file,
                                                  std::optional<uint64_t> offset, size_t size) {
  if (!HasQuota(session)) {
    co_return nullptr;
  }
  std::optional<Inode> inode;
  if (!file->buffer) {
    CO_ASSIGN_OR_RETURN(inode, co_await node.reader.ReadValue<Inode>(file->id.GetAddress()));
  }
  if (file->buffer) {
    inode = file->buffer->GetLockedInode().GetValue();
  }
  const uint64_t file_size = file->buffer ? file->buffer->GetSize() : inode->size;
  const uint64_t begin = std::min(offset.value_or(file_size), kMaxFileSize);
  int64_t block_count = EstimateGrowth(*file, *inode, begin, begin + size);
  CO_ASSIGN_OR_RETURN(const bool is_charged,
                      co_await TrackWrittenFile(node, session, file, *inode));
  if (block_count <= 0 || !file->quota_project || !HasQuota(session, file->quota_project)) {
    co_return nullptr;
  }
  const ProjectId project = *file->quota_project;
  if (!file->IsUnstored() && begin + size <= inode->size &&
      node.quotas.IsNearLimit(session, project, kExactAdmissionBlockCount)) {
    CO_ASSIGN_OR_RETURN(const uint64_t hole_count,
                        co_await CountWrittenHoleBlocks(node, session, *file, begin / kBlockSize,
                                                        GetBlockCount(begin + size)));
    block_count = std::min(block_count, static_cast<int64_t>(hole_count));
  }
  Result<QuotaGate::Admission> admission =
      co_await AdmitBlocks(node, session, project, block_count, is_charged);
  // The estimate assumes that the holes of a sparse file are in the range of this write.
  const bool may_overwrite = !file->IsUnstored() && begin / kBlockSize < GetBlockCount(file_size);
  if (HasErrorCode(admission, EDQUOT) && (may_overwrite || !is_charged)) {
    CO_RETURN_IF_ERROR(is_charged ? Status()
                                  : co_await RefreshUnchargedFiles(node, session, project));
    uint64_t hole_count = block_count;
    if (may_overwrite) {
      CO_ASSIGN_OR_RETURN(hole_count,
                          co_await CountHoleBlocks(node, session, file->id, begin / kBlockSize,
                                                   GetBlockCount(begin + size)));
    }
    admission =
        co_await ReadmitBlocks(node, session, project,
                               std::min(block_count, static_cast<int64_t>(hole_count)), is_charged);
  }
  if (const auto entry = node.uncharged_files.find(file->id);
      admission && entry != node.uncharged_files.end()) {
    entry->second.block_count += block_count;
  }
  co_return admission;
}

Task<Status> AdmitWritableOpen(Node& node, Session& session, File& file, const Inode& inode) {
  if (inode.link_count > 0 &&
      (co_await UpdateQuotaProject(node, session, file, inode)).value_or(true)) {
    co_return Status();
  }
  if (file.quota_project || !HasQuota(session)) {
    co_return Status();
  }
  const FormerProject former = co_await FindFormerProject(node, session, file.last_directory);
  SetQuotaProject(node, file, former.project);
  // A linked file may have left `last_directory` before that was deleted.
  if (former.is_freed && (inode.link_count == 0 || former.is_in_removed_tree)) {
    CountBranch("quota.open_without_project_refused");
    co_return MakeError(ESTALE);
  }
  co_return Status();
}

Task<Status> AdmitNewFile(Node& node, Session& session, File& file, InodeId directory) {
  file.last_directory = directory;
  co_await RecordQuotaProject(node, session, file.id, directory);
  if (file.quota_project || !HasQuota(session)) {
    co_return Status();
  }
  const FormerProject former = co_await FindFormerProject(node, session, directory);
  SetQuotaProject(node, file, former.project);
  co_return former.is_freed&& former.is_in_removed_tree ? MakeError(ENOENT) : Status();
}

Task<> RecordQuotaProject(Node& node, Session& session, InodeId id, InodeId directory) {
  if (const std::shared_ptr<File> file = node.files.FindFile(id);
      file && HasCountedProject(session)) {
    const auto project = (co_await FindChargedProject(session, directory)).value_or(std::nullopt);
    SetQuotaProject(node, *file, project);
  }
}

Task<> TransferStoredProjects(Node& node, Session& session, InodeId directory,
                              std::function<Task<>()> on_success) {
  const auto finished = std::make_shared<Event>(node.volume.GetRuntime());
  session.GetChannel().GetTasks().Spawn(
      RunTreeTransfer(node, session, directory, std::move(on_success), finished));
  co_await finished->WaitFor(kTreeWalkTimeout);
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
  const auto is_counted = [&](std::optional<ProjectId> project) {
    const ProjectEntry* const entry = project ? catalog->FindProject(*project) : nullptr;
    return entry != nullptr && entry->HasUsage();
  };
  if (!catalog || from == to || (!is_counted(from) && !is_counted(to))) {
    co_return Status();
  }
  const auto tree = trees_.find(id);
  // An earlier attempt may not have known the quota.
  is_target_limited_ = to && HasQuota(session_, to);
  if (tree == trees_.end() || (is_target_limited_ && !tree->second.is_for_quota)) {
    missing_tree_ = id;
    co_return MakeError(ErrorKind::kLockHeld);
  }
  // A program such as mv then copies the tree, which the quota limits.
  if (is_target_limited_ && tree->second.count.is_partial) {
    CountBranch("quota.uncounted_directory_refused");
    co_return MakeError(EXDEV);
  }
  if (from) {
    transaction.GetAllocationLog().moved_usage[*from] += -tree->second.count.usage;
  }
  if (to) {
    transaction.GetAllocationLog().moved_usage[*to] += tree->second.count.usage;
  }
  CountBranch("quota.directory_transferred");
  transfers_.push_back({id, from, to, transaction.GetEpoch()});
  co_return Status();
}

Task<Status> DirectoryTransfers::AdmitStoredFiles(Transaction& transaction) {
  // An exchange also takes files out of each project.
  UsageChanges changes;
  // A recount returns a file that keeps a link in its project.
  UsageChanges exclusive_usage;
  for (const Transfer& transfer : transfers_) {
    CountedTree& tree = trees_.at(transfer.directory);
    if (transfer.source && transfer.target) {
      exclusive_usage[*transfer.source] += tree.exclusive_usage[*transfer.source];
    }
    for (const auto& [project, usage] : tree.stored_usage) {
      changes[project] += transfer.source ? -usage : Usage();
      if (transfer.target) {
        changes[*transfer.target] += usage;
      }
    }
  }
  for (auto& [project, change] : changes) {
    const Usage exclusive = exclusive_usage[project];
    node_.quotas.AddLeavingUsage(
        transaction, project,
        {std::clamp<int64_t>(-change.block_count, 0, exclusive.block_count),
         std::clamp<int64_t>(-change.inode_count, 0, exclusive.inode_count)});
    const Usage moved = transaction.GetAllocationLog().moved_usage[project];
    change +=
        Usage{std::min<int64_t>(moved.block_count, 0), std::min<int64_t>(moved.inode_count, 0)};
    CO_ASSIGN_OR_RETURN(QuotaGate::Admission admission,
                        co_await node_.quotas.AdmitEntry(session_, project, change));
    transaction.OnEnd([admission](Transaction::AttemptResult) mutable { admission.reset(); });
  }
  co_return Status();
}

Task<Status> DirectoryTransfers::CountMissingTree() {
  const InodeId id = std::exchange(missing_tree_, std::nullopt).value();
  // The count sees only committed blocks.
  if (is_target_limited_) {
    CO_RETURN_IF_ERROR(
        co_await CommitSelectedWrites(node_, session_, {WriteSelection::Kind::kStored}));
  }
  const Duration timeout =
      is_target_limited_ ? std::max(kTreeWalkTimeout, node_.volume.GetTiming().lease_period / 2)
                         : kTreeWalkTimeout;
  CountedTree& tree = trees_[id] = {.is_for_quota = is_target_limited_};
  const auto add_file = [&](const StoredProjectFile& file) -> Task<Status> {
    tree.stored_usage[file.project] += file.usage;
    tree.exclusive_usage[file.project] += file.outside_link_count == 0 ? file.usage : Usage();
    co_return Status();
  };
  co_return co_await CountLiveTree(node_, session_, id, add_file, tree.count, timeout,
                                   /*includes_peer_writes=*/is_target_limited_);
}

Task<Status> DirectoryTransfers::FinishTransfer(Transfer transfer) {
  // The cut makes every node forget the ancestors that it knows.
  CO_RETURN_IF_ERROR(co_await session_.GetRunner().GetEpochGate().EndEpoch(transfer.epoch));
  const CountedTree& tree = trees_.at(transfer.directory);
  if (transfer.target && (tree.count.is_partial || !tree.stored_usage.empty())) {
    co_await TransferStoredProjects(node_, session_, transfer.directory);
  }
  for (const std::optional<ProjectId> project : {transfer.source, transfer.target}) {
    if (project && tree.count.is_partial) {
      CO_RETURN_IF_ERROR(co_await RequestProjectRecount(node_, session_, *project));
    }
  }
  co_return Status();
}

Task<> DirectoryTransfers::FinishTransfers() {
  for (const Transfer& transfer : transfers_) {
    if (const Status status = co_await FinishTransfer(transfer); !status) {
      spdlog::warn("the usage below directory {} follows its move only with a recount: {}",
                   transfer.directory.block, status.error().ToString());
    }
  }
}

}  // namespace diskbound
