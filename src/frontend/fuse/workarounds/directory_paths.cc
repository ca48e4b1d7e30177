#include "frontend/fuse/workarounds/directory_paths.h"

#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>

#include <set>

#include "base/concurrency.h"
#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {
namespace {

constexpr size_t kMaxIdleWatchCount = 256;
constexpr Duration kScanInterval = std::chrono::seconds(10);
constexpr Duration kShortScanInterval = kScanInterval / 10;

// Returns the inode numbers of all threads' working directories, on any filesystem. Sends no FUSE
// request.
std::set<uint64_t> ListWorkingDirectories() {
  glob_t threads{};
  glob("/proc/[0-9]*/task/*", GLOB_NOSORT, nullptr, &threads);
  std::set<uint64_t> inode_numbers;
  for (const char* const thread : std::span(threads.gl_pathv, threads.gl_pathc)) {
    struct statx status{};
    if (statx(AT_FDCWD, fmt::format("{}/cwd", thread).c_str(), AT_STATX_DONT_SYNC, STATX_INO,
              &status) == 0) {
      inode_numbers.insert(status.stx_ino);
    }
  }
  globfree(&threads);
  return inode_numbers;
}

}  // namespace

DirectoryPaths::DirectoryPaths(Runtime& runtime, Filesystem& filesystem, NodeIdTable& node_ids,
                               WorkerPool& workers, HelperProcess& helper)
    : runtime_(runtime),
      filesystem_(filesystem),
      node_ids_(node_ids),
      workers_(workers),
      helper_(helper) {
  filesystem_.SetPathHandler([this](InodeId id) { return RefreshName(id); });
}

Task<Status> DirectoryPaths::PrepareDirectoryChange(pid_t thread_id, uint64_t node_id) {
  // The kernel repeats a call once, and only if it has a path.
  if (repeating_threads_.Find(thread_id) != nullptr) {
    repeating_threads_.Erase(thread_id);
  } else if (WatchesOtherPath(node_id)) {
    const auto paths = (co_await ReadSystemCall(workers_, thread_id)).GetPathArguments();
    if (paths && !paths->empty()) {
      if (co_await IsPathReplaced(node_id)) {
        repeating_threads_.Insert(thread_id, true);
        co_return MakeError(ESTALE);
      }
    }
  }
  co_return co_await WatchPath(node_id);
}

bool DirectoryPaths::WatchesOtherPath(uint64_t node_id) const {
  return std::ranges::any_of(ListPath(node_id),
                             [this](uint64_t ancestor) { return WatchesOtherDentry(ancestor); });
}

Task<bool> DirectoryPaths::IsPathReplaced(uint64_t node_id) {
  for (const uint64_t ancestor : ListPath(node_id)) {
    if (!WatchesOtherDentry(ancestor)) {
      continue;
    }
    const NodeIdTable::Key key = {node_ids_.GetInode(ancestor), node_ids_.GetParent(ancestor)};
    // The recall may not have arrived yet. After a failure, the new dentry takes the watch.
    std::ignore = co_await RefreshName(key.inode);
    while (refreshing_ids_.contains(key.inode)) {
      co_await refresh_ended_.Wait();
    }
    if (WatchesOtherDentry(ancestor) &&
        node_ids_.FindNodeId(key) == watches_.at(node_ids_.GetInode(ancestor)).node_id) {
      co_return true;
    }
  }
  co_return false;
}

void DirectoryPaths::RecordOpen(uint64_t node_id) {
  if (node_ids_.FindDirectory(node_id)) {
    ++open_directories_[node_id].handle_count;
    StartCandidateScans();
  }
}

void DirectoryPaths::RecordRelease(uint64_t node_id) {
  if (const auto found = open_directories_.find(node_id);
      found != open_directories_.end() && --found->second.handle_count == 0) {
    open_directories_.erase(found);
  }
}

void DirectoryPaths::RecordAttributeQuery(uint64_t node_id) {
  if (has_default_permissions_ && node_ids_.FindDirectory(node_id)) {
    queried_node_ids_[node_ids_.GetInode(node_id).block.GetValue()] = node_id;
    StartCandidateScans();
  }
}

void DirectoryPaths::StartCandidateScans() {
  if (!std::exchange(is_scanning_candidates_, true)) {
    runtime_.Spawn(RunCandidateScans());
  }
}

Task<> DirectoryPaths::RunCandidateScans() {
  while (!open_directories_.empty() || !queried_node_ids_.empty()) {
    co_await runtime_.Sleep(kShortScanInterval);
    for (const uint64_t node_id : co_await CollectCandidates()) {
      // Two dentries of a directory would take the watch from each other at every scan.
      if (!WatchesOtherPath(node_id)) {
        // A failure is retried while the directory is in use.
        std::ignore = co_await WatchPath(node_id);
      }
    }
  }
  is_scanning_candidates_ = false;
}

Task<std::vector<uint64_t>> DirectoryPaths::CollectCandidates() {
  constexpr size_t kMaxOpenWatchCount = kMaxIdleWatchCount / 4;
  std::vector<uint64_t> candidates;
  for (auto& [node_id, state] : open_directories_) {
    if (std::exchange(state.was_open_at_last_scan, true) &&
        candidates.size() < kMaxOpenWatchCount) {
      candidates.push_back(node_id);
    }
  }
  if (const auto queried_node_ids = std::exchange(queried_node_ids_, {});
      !queried_node_ids.empty()) {
    const auto inode_numbers = co_await workers_.RunFunction(ListWorkingDirectories);
    for (const auto& [inode_number, node_id] : queried_node_ids) {
      if (inode_numbers && inode_numbers->contains(inode_number)) {
        candidates.push_back(node_id);
      }
    }
  }
  co_return candidates;
}

std::vector<uint64_t> DirectoryPaths::ListPath(uint64_t node_id) const {
  std::vector<uint64_t> path;
  for (uint64_t ancestor = node_id;
       node_ids_.FindDirectory(ancestor) && std::ranges::count(path, ancestor) == 0;
       ancestor = node_ids_.GetParent(ancestor)) {
    path.push_back(ancestor);
  }
  return path;
}

Task<Status> DirectoryPaths::WatchPath(uint64_t node_id) {
  const std::vector<uint64_t> path = ListPath(node_id);
  for (const uint64_t ancestor : path) {
    node_ids_.AddReference(ancestor);
  }
  const Status status = co_await ForEachConcurrently(
      path, /*limit=*/32, [this](uint64_t ancestor) { return AddWatch(ancestor); });
  for (const uint64_t ancestor : path) {
    node_ids_.RemoveLookups(ancestor, 1);
  }
  co_return status;
}

Task<Status> DirectoryPaths::AddWatch(uint64_t node_id) {
  const InodeId id = node_ids_.GetInode(node_id);
  if (const auto found = watches_.find(id);
      found != watches_.end() && found->second.node_id == node_id) {
    found->second.use_time = runtime_.Now();
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(PathKey key, co_await filesystem_.AcquirePathKey(id));
  node_ids_.AddReference(node_id);
  // Only one dentry can have the directory's name, so the latest node id replaces an earlier one.
  const Watch previous = std::exchange(watches_[id], {node_id, std::move(key), runtime_.Now()});
  if (previous.node_id != 0) {
    node_ids_.RemoveLookups(previous.node_id, 1);
  }
  if (!std::exchange(is_maintenance_running_, true)) {
    runtime_.Spawn(MaintainWatches());
  }
  // A rename between the kernel's lookup and the key's acquisition has recalled nothing.
  co_return co_await RefreshName(id);
}

// FORGET would come only under memory pressure, and a walk with chdir(2) would fill the key table.
Task<> DirectoryPaths::MaintainWatches() {
  for (Instant scan_time = runtime_.Now(); !watches_.empty();) {
    co_await runtime_.Sleep(kShortScanInterval);
    if (watches_.size() <= kMaxIdleWatchCount && runtime_.Now() - scan_time < kScanInterval) {
      continue;
    }
    const Instant previous_scan_time = std::exchange(scan_time, runtime_.Now());
    const auto inode_numbers = co_await workers_.RunFunction(ListWorkingDirectories);
    for (auto& [id, watch] : watches_) {
      if (!inode_numbers || inode_numbers->contains(id.block.GetValue())) {
        // The time also ends a walk that has reached a cycle.
        for (auto ancestor = watches_.find(id);
             ancestor != watches_.end() &&
             std::exchange(ancestor->second.use_time, scan_time) != scan_time;) {
          ancestor =
              watches_.find(node_ids_.GetInode(node_ids_.GetParent(ancestor->second.node_id)));
        }
      }
    }
    // One scan can miss a process that forks and exits, so a watch ends only after two.
    std::erase_if(watches_, [&](const auto& entry) {
      const bool is_idle = entry.second.use_time < previous_scan_time;
      node_ids_.RemoveLookups(entry.second.node_id, is_idle ? 1 : 0);
      return is_idle;
    });
    // A peer may have failed between its rename and the recall.
    for (auto watch = watches_.begin();
         watch != watches_.end() && watches_.size() <= kMaxIdleWatchCount;) {
      const InodeId id = watch->first;
      std::ignore = co_await RefreshName(id);
      watch = watches_.upper_bound(id);
    }
  }
  is_maintenance_running_ = false;
}

Task<> DirectoryPaths::RenewWatch(InodeId id) {
  if (const auto watch = watches_.find(id); watch != watches_.end()) {
    std::ignore = co_await WatchPath(watch->second.node_id);
  }
}

void DirectoryPaths::WatchNewAncestors(uint64_t node_id) {
  if (const std::optional<InodeId> id = node_ids_.FindDirectory(node_id);
      id && watches_.contains(*id)) {
    runtime_.Spawn(RenewWatch(*id));
  }
}

void DirectoryPaths::PrepareLookupReply(pid_t thread_id, uint64_t parent_node_id, InodeId inode) {
  const auto found = watches_.find(inode);
  if (helper_thread_ids_.empty() || found == watches_.end() || thread_id == 0) {
    return;
  }
  helper_.ReceiveReplies();
  if (std::ranges::count(helper_thread_ids_, thread_id) > 0) {
    node_ids_.RestoreNodeId(found->second.node_id, parent_node_id);
  }
}

std::optional<EntryName> DirectoryPaths::GetKernelEntry(InodeId id) const {
  const auto found = watches_.find(id);
  if (found == watches_.end()) {
    return std::nullopt;
  }
  const uint64_t node_id = found->second.node_id;
  return EntryName{node_ids_.GetInode(node_ids_.GetParent(node_id)), node_ids_.GetName(node_id)};
}

Task<Status> DirectoryPaths::RefreshName(InodeId id) {
  const auto entry = refreshing_ids_.insert(id);
  const Status status = co_await MoveDentryIfRenamed(id);
  refreshing_ids_.erase(entry);
  refresh_ended_.NotifyAll();
  co_return status;
}

Task<Status> DirectoryPaths::MoveDentryIfRenamed(InodeId id) {
  // The kernel refuses the move while it cannot lock the old parent, or any rename between
  // directories is running. The path may also have changed again.
  constexpr int kMaxAttemptCount = 200;
  const std::optional<EntryName> kernel_entry = GetKernelEntry(id);
  for (int attempt = 0; attempt < kMaxAttemptCount && kernel_entry && watches_.contains(id);
       ++attempt) {
    const Result<EntryName> entry = co_await filesystem_.FindDirectoryEntry(id, GetKernelEntry(id));
    if (!entry) {
      co_return HasErrorCode(entry, ENOENT) || HasErrorCode(entry, ESTALE)
          ? Status()
          : tl::unexpected(entry.error());
    }
    if (attempt == 0 && entry->directory == kernel_entry->directory &&
        entry->name == kernel_entry->name) {
      break;
    }
    Status status = co_await MoveDentry(*entry);
    // Another dentry of the directory may have a timeout, so that the helper sent no lookup.
    if (const std::optional<EntryName> moved = GetKernelEntry(id);
        status && moved && (moved->directory != entry->directory || moved->name != entry->name)) {
      status = MakeError(ESTALE);
    }
    if (status) {
      co_await RenewWatch(id);
    }
    if (!HasErrorCode(status, ESTALE) && !HasErrorCode(status, ENOENT)) {
      break;
    }
    co_await runtime_.Sleep(std::chrono::milliseconds(attempt));
  }
  co_return Status();
}

Task<Status> DirectoryPaths::MoveDentry(EntryName entry) {
  std::string path = entry.name;
  while (entry.directory != filesystem_.GetSuperblock().GetRootInode()) {
    CO_ASSIGN_OR_RETURN(entry, co_await filesystem_.FindDirectoryEntry(
                                   entry.directory, GetKernelEntry(entry.directory)));
    path.insert(0, entry.name + "/");
    if (path.size() >= PATH_MAX) {
      co_return MakeError(ENAMETOOLONG);
    }
  }
  const auto thread_id = helper_thread_ids_.insert(helper_thread_ids_.end(), 0);
  const Status status = co_await helper_.OpenPath(path, *thread_id);
  helper_thread_ids_.erase(thread_id);
  co_return status;
}

}  // namespace diskbound
