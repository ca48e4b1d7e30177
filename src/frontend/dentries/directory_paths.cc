#include "frontend/dentries/directory_paths.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <set>

#include "base/concurrency.h"
#include "frontend/dentries/nested_mounts.h"
#include "frontend/kernel/pending_replies.h"
#include "frontend/kernel/request_deadline.h"

namespace diskbound {
namespace {

constexpr size_t kMaxIdleWatchCount = 256;
constexpr Duration kScanInterval = std::chrono::seconds(10);
constexpr Duration kShortScanInterval = kScanInterval / 10;
// The limit of a wait for the helper by a request or a peer that may hold a lock that it needs.
constexpr Duration kBlockedMoveTimeout = std::chrono::seconds(1);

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

// Returns the paths of `call`, each between two slashes, or nothing if they are unknown.
std::optional<std::string> JoinCallPaths(pid_t thread_id, const SystemCall& call) {
  const auto arguments = call.GetPathArguments();
  if (!arguments) {
    return std::nullopt;
  }
  std::string paths;
  for (const PathArgument& argument : *arguments) {
    const std::string path = ReadPathArgument(thread_id, argument.address).value_or("..");
    paths += path.empty() ? "" : "/" + path + "/";
  }
  return paths;
}

struct BackgroundRefresh {
  explicit BackgroundRefresh(Runtime& runtime) : has_ended(runtime) {}

  Event has_ended;
  Status status;
};

Task<> RunBackgroundRefresh(Task<Status> task, std::shared_ptr<BackgroundRefresh> refresh) {
  refresh->status = co_await std::move(task);
  refresh->has_ended.Set();
}

std::shared_ptr<BackgroundRefresh> StartBackgroundRefresh(Runtime& runtime, Task<Status> task) {
  auto refresh = std::make_shared<BackgroundRefresh>(runtime);
  runtime.Spawn(RunBackgroundRefresh(std::move(task), refresh));
  return refresh;
}

Status MakeMoveTimeoutError(const std::string& name) {
  return MakeError(ETIMEDOUT,
                   "cannot open directory {:?}: a peer has moved it while it is open, and local "
                   "renames block the update of its path",
                   name);
}

}  // namespace

DirectoryPaths::DirectoryPaths(Runtime& runtime, Filesystem& filesystem, NodeIdTable& node_ids,
                               WorkerPool& workers, HelperProcess& helper, Kernel& kernel)
    : runtime_(runtime),
      filesystem_(filesystem),
      node_ids_(node_ids),
      workers_(workers),
      helper_(helper),
      kernel_(kernel) {
  filesystem_.SetPathHandler([this](InodeId id) { return ServeRecall(id); });
}

Task<Status> DirectoryPaths::PrepareDirectoryChange(pid_t thread_id, uint64_t node_id) {
  CO_RETURN_IF_ERROR(co_await CheckPathNotReplaced(thread_id, node_id));
  co_return co_await WatchPath(node_id);
}

Task<Status> DirectoryPaths::PrepareOpen(pid_t thread_id, uint64_t node_id) {
  if (FindOtherOpenDentry(node_id) == 0) {
    repeating_threads_.Erase(thread_id);
    co_return Status();
  }
  co_return co_await CheckPathNotReplaced(thread_id, node_id);
}

Task<Status> DirectoryPaths::CorrectParent(pid_t thread_id, SystemCall call, uint64_t node_id) {
  if (FindHelperWalk(thread_id) != nullptr) {
    co_return Status();
  }
  const auto join_paths = [thread_id, call] { return JoinCallPaths(thread_id, call); };
  const auto paths = (co_await workers_.RunFunction(join_paths)).value_or(std::nullopt);
  const bool names_parent = paths && paths->find("/../") != std::string::npos;
  // A symbolic link can name the parent too, but a move takes the name from any other dentry.
  if (!names_parent && (paths == "" || call.IsRename() || WatchesOtherPath(node_id))) {
    co_return Status();
  }
  const auto refresh = StartBackgroundRefresh(runtime_, RefreshDentry(node_id));
  co_await refresh->has_ended.WaitFor(names_parent && !call.IsRename()
                                          ? filesystem_.GetSuperblock().lease_period
                                          : kBlockedMoveTimeout);
  if (!names_parent) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await filesystem_.PeekAttributes(node_ids_.GetInode(node_id)));
  const bool is_current = attributes.parent == node_ids_.GetInode(node_ids_.GetParent(node_id));
  co_return is_current ? Status() : MakeError(ESTALE);
}

uint64_t DirectoryPaths::FindOtherOpenDentry(uint64_t node_id) const {
  const InodeId id = node_ids_.GetInode(node_id);
  for (auto entry = open_directories_.lower_bound({id, 0});
       entry != open_directories_.end() && entry->first.first == id; ++entry) {
    if (const uint64_t other = entry->first.second;
        other != node_id && !node_ids_.IsRetired(other)) {
      return other;
    }
  }
  return 0;
}

Task<std::optional<Status>> DirectoryPaths::RunUntilDeadline(Task<Status> task,
                                                             MoveDeadline deadline) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(100);
  const auto refresh = StartBackgroundRefresh(runtime_, std::move(task));
  while (!co_await refresh->has_ended.WaitFor(kPollInterval)) {
    if (IsAbandoned(co_await GetCallContext()) ||
        (runtime_.Now() >= deadline.time && refused_move_count_ != deadline.refused_move_count)) {
      co_return std::nullopt;
    }
  }
  co_return refresh->status;
}

Task<Status> DirectoryPaths::CheckPathNotReplaced(pid_t thread_id, uint64_t node_id) {
  const MoveDeadline deadline = {runtime_.Now() + filesystem_.GetSuperblock().lease_period / 2,
                                 refused_move_count_};
  if (const uint64_t other = FindOtherOpenDentry(node_id);
      other != 0 && !watches_.contains(node_ids_.GetInode(node_id))) {
    const std::optional<Status> status = co_await RunUntilDeadline(WatchPath(other), deadline);
    CO_RETURN_IF_ERROR(status ? *status : MakeMoveTimeoutError(node_ids_.GetName(node_id)));
  }
  // The kernel repeats a call once, and only if it has a path.
  if (repeating_threads_.Find(thread_id) != nullptr) {
    repeating_threads_.Erase(thread_id);
  } else if (WatchesOtherPath(node_id)) {
    const auto paths = (co_await ReadSystemCall(workers_, thread_id)).GetPathArguments();
    if (paths && !paths->empty()) {
      const std::optional<bool> is_replaced = co_await IsPathReplaced(node_id, deadline);
      if (is_replaced.value_or(false)) {
        repeating_threads_.Insert(thread_id, true);
        co_return MakeError(ESTALE);
      }
      const auto watch = watches_.find(node_ids_.GetInode(node_id));
      const bool has_timed_out =
          !is_replaced.has_value() || (watch != watches_.end() && watch->second.has_move_timed_out);
      if (has_timed_out && FindOtherOpenDentry(node_id) != 0) {
        co_return MakeMoveTimeoutError(node_ids_.GetName(node_id));
      }
    }
  }
  co_return Status();
}

bool DirectoryPaths::WatchesOtherPath(uint64_t node_id) const {
  return std::ranges::any_of(ListPath(node_id),
                             [this](uint64_t ancestor) { return WatchesOtherDentry(ancestor); });
}

Task<Status> DirectoryPaths::CompleteRefreshes(InodeId id) {
  const Status status = co_await RefreshName(id);
  while (refreshing_ids_.contains(id)) {
    co_await refresh_ended_.Wait();
  }
  co_return status;
}

Task<std::optional<bool>> DirectoryPaths::IsPathReplaced(uint64_t node_id, MoveDeadline deadline) {
  for (const uint64_t ancestor : ListPath(node_id)) {
    if (!WatchesOtherDentry(ancestor)) {
      continue;
    }
    const NodeIdTable::Key key = {node_ids_.GetInode(ancestor), node_ids_.GetParent(ancestor)};
    // The recall may not have arrived yet. After a failure, the new dentry takes the watch.
    const std::optional<Status> status =
        co_await RunUntilDeadline(CompleteRefreshes(key.inode), deadline);
    if (WatchesOtherDentry(ancestor) &&
        node_ids_.FindNodeId(key) == watches_.at(node_ids_.GetInode(ancestor)).node_id) {
      co_return true;
    }
    if (!status) {
      co_return std::nullopt;
    }
  }
  co_return false;
}

void DirectoryPaths::RecordOpen(uint64_t node_id) {
  if (node_ids_.FindDirectory(node_id)) {
    ++open_directories_[{node_ids_.GetInode(node_id), node_id}].handle_count;
    StartCandidateScans();
  }
}

void DirectoryPaths::RecordRelease(uint64_t node_id) {
  if (const auto found = open_directories_.find({node_ids_.GetInode(node_id), node_id});
      found != open_directories_.end() && --found->second.handle_count == 0) {
    open_directories_.erase(found);
  }
}

void DirectoryPaths::RecordUnknownCall(uint64_t node_id) {
  queried_node_ids_[node_ids_.GetInode(node_id).block.GetValue()] = node_id;
  StartCandidateScans();
}

void DirectoryPaths::RecordPathWalk(pid_t thread_id, const SystemCall& call) {
  if (call.IsAnyOf({SYS_mount, SYS_move_mount})) {
    mount_walks_.Insert(thread_id, WalkKind::kMount);
  } else if (call.IsAnyOf({SYS_openat2, SYS_open_tree}) ||
             ((call.GetOpenFlags().value_or(0) & O_PATH) != 0 &&
              FindHelperWalk(thread_id) == nullptr)) {
    mount_walks_.Insert(thread_id, WalkKind::kPathOpen);
  } else {
    mount_walks_.Erase(thread_id);
  }
}

Task<PathKey> DirectoryPaths::PrepareMountLookup(pid_t thread_id, Attributes attributes) {
  const WalkKind* const kind = mount_walks_.Find(thread_id);
  if (kind == nullptr || *kind != WalkKind::kMount || !S_ISDIR(attributes.mode)) {
    co_return PathKey();
  }
  // A failed lookup would detach the mounts below it. WatchMountPath tries again.
  co_return (co_await filesystem_.AcquirePathKey(attributes.id)).value_or(PathKey());
}

void DirectoryPaths::RecordMountLookup(pid_t thread_id, uint64_t node_id, PathKey key) {
  const WalkKind* const kind = mount_walks_.Find(thread_id);
  if (kind == nullptr || !node_ids_.FindDirectory(node_id)) {
    return;
  }
  if (*kind == WalkKind::kMount) {
    runtime_.Spawn(WatchMountPath(node_id, std::move(key)));
  } else {
    opened_node_ids_.insert(node_id);
    StartCandidateScans();
  }
}

Task<> DirectoryPaths::WatchMountPath(uint64_t node_id, [[maybe_unused]] PathKey key) {
  if (!WatchesOtherPath(node_id)) {
    std::ignore = co_await WatchPath(node_id);
  }
}

void DirectoryPaths::StartCandidateScans() {
  if (!std::exchange(is_scanning_candidates_, true)) {
    runtime_.Spawn(RunCandidateScans());
  }
}

Task<> DirectoryPaths::RunCandidateScans() {
  while (!open_directories_.empty() || !queried_node_ids_.empty() || !opened_node_ids_.empty()) {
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
  for (auto& [directory, state] : open_directories_) {
    if (std::exchange(state.was_open_at_last_scan, true) &&
        candidates.size() < kMaxOpenWatchCount) {
      candidates.push_back(directory.second);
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
  if (const auto opened_node_ids = std::exchange(opened_node_ids_, {}); !opened_node_ids.empty()) {
    const auto names = co_await workers_.RunFunction(ListNestedMountNames);
    std::ranges::copy_if(opened_node_ids, std::back_inserter(candidates), [&](uint64_t node_id) {
      return names && node_ids_.FindDirectory(node_id) &&
             names->contains(node_ids_.GetName(node_id));
    });
  }
  co_return candidates;
}

std::vector<uint64_t> DirectoryPaths::ListPath(uint64_t node_id) const {
  constexpr size_t kMaxDepth = PATH_MAX / 2;
  std::vector<uint64_t> path;
  absl::flat_hash_set<uint64_t> visited;
  for (uint64_t ancestor = node_id; path.size() < kMaxDepth && node_ids_.FindDirectory(ancestor) &&
                                    visited.insert(ancestor).second;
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
  watched_names_.Insert({node_ids_.GetParent(node_id), node_ids_.GetName(node_id)}, id);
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
    const auto mount_names = co_await workers_.RunFunction(ListNestedMountNames);
    for (auto& [id, watch] : watches_) {
      if (!inode_numbers || inode_numbers->contains(id.block.GetValue()) || !mount_names ||
          mount_names->contains(node_ids_.GetName(watch.node_id))) {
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

DirectoryPaths::HelperWalk* DirectoryPaths::FindHelperWalk(pid_t thread_id) {
  if (helper_walks_.empty() || thread_id == 0) {
    return nullptr;
  }
  helper_.ReceiveReplies();
  const auto found = std::ranges::find(helper_walks_, thread_id, &HelperWalk::thread_id);
  return found != helper_walks_.end() ? &*found : nullptr;
}

void DirectoryPaths::EndMove(HelperWalk& walk, bool has_succeeded) {
  if (const uint64_t node_id = std::exchange(walk.moving_node_id, 0)) {
    if (has_succeeded) {
      node_ids_.RestoreNodeId(node_id, walk.key.parent_node_id);
    }
    refused_move_count_ += has_succeeded ? 0 : 1;
    node_ids_.RemoveLookups(node_id, 1);
    move_ended_.NotifyAll();
  }
}

void DirectoryPaths::RecordLookupResult(pid_t thread_id, uint64_t parent_node_id,
                                        const std::string& name, std::optional<InodeId> inode) {
  const InodeId* const id =
      watches_.empty() ? nullptr : watched_names_.Find({parent_node_id, name});
  if (id != nullptr && *id != inode && watches_.contains(*id) &&
      FindHelperWalk(thread_id) == nullptr) {
    runtime_.Spawn(RestoreDentry(*id, thread_id));
  }
}

Task<> DirectoryPaths::RestoreDentry(InodeId id, pid_t thread_id) {
  PendingReply reply = {.thread_id = thread_id};
  do {
    co_await runtime_.Sleep(kKernelPollInterval);
  } while (IsReplyPending(kernel_, reply));
  // After a failure, the next lookup of the directory restores its dentry.
  std::ignore = co_await MoveDentryIfRenamed(id, /*may_be_removed=*/true);
}

Task<uint64_t> DirectoryPaths::PrepareLookupReply(pid_t thread_id, NodeIdTable::Key key) {
  HelperWalk* const walk = FindHelperWalk(thread_id);
  if (walk == nullptr) {
    // The old node id would fail this lookup after a refused move, and a new one would remove the
    // dentry after a successful move.
    const auto is_moving = [&](const HelperWalk& other) {
      return other.moving_node_id != 0 && other.key == key;
    };
    const Instant deadline = runtime_.Now() + kBlockedMoveTimeout;
    while (std::ranges::any_of(helper_walks_, is_moving) && runtime_.Now() < deadline) {
      co_await move_ended_.WaitFor(deadline - runtime_.Now());
    }
    for (HelperWalk& other : helper_walks_) {
      other.needs_repetition |= is_moving(other);
    }
    co_return 0;
  }
  EndMove(*walk, /*has_succeeded=*/walk->moving_node_id == key.parent_node_id);
  const auto watch = watches_.find(key.inode);
  if (watch == watches_.end() || node_ids_.IsRetired(watch->second.node_id)) {
    co_return 0;
  }
  const uint64_t node_id = watch->second.node_id;
  node_ids_.AddReference(node_id);
  if (node_ids_.GetParent(node_id) == key.parent_node_id) {
    // A move within one directory needs no lock.
    node_ids_.RestoreNodeId(node_id, key.parent_node_id);
  } else {
    node_ids_.AddReference(node_id);
    walk->moving_node_id = node_id;
    walk->key = key;
  }
  co_return node_id;
}

std::optional<EntryName> DirectoryPaths::GetKernelEntry(InodeId id) const {
  const auto found = watches_.find(id);
  if (found == watches_.end() || node_ids_.IsRetired(found->second.node_id)) {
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

// The peer's rename waits for a slow device. It must not wait for this kernel's locks, whose holder
// may be a rename that waits for that peer.
Task<Status> DirectoryPaths::ServeRecall(InodeId id) {
  const uint64_t refused_move_count = refused_move_count_;
  const auto refresh = StartBackgroundRefresh(runtime_, RefreshName(id));
  while (!co_await refresh->has_ended.WaitFor(kBlockedMoveTimeout) &&
         rename_token_.use_count() == 1 && refused_move_count_ == refused_move_count) {
  }
  co_return refresh->status;
}

Task<Status> DirectoryPaths::RefreshDentry(uint64_t node_id) {
  const InodeId id = node_ids_.GetInode(node_id);
  CO_RETURN_IF_ERROR(co_await WatchPath(node_id));
  co_return co_await RefreshName(id);
}

Task<Status> DirectoryPaths::MoveDentryIfRenamed(InodeId id, bool may_be_removed) {
  // The kernel refuses the move while it cannot lock the old parent, or any rename between
  // directories is running. The path may also have changed again.
  constexpr int kMaxAttemptCount = 200;
  const std::optional<EntryName> kernel_entry = GetKernelEntry(id);
  int attempt = 0;
  for (; attempt < kMaxAttemptCount && kernel_entry && watches_.contains(id); ++attempt) {
    const Result<EntryName> entry = co_await filesystem_.FindDirectoryEntry(id, GetKernelEntry(id));
    if (!entry) {
      co_return HasErrorCode(entry, ENOENT) || HasErrorCode(entry, ESTALE)
          ? Status()
          : tl::unexpected(entry.error());
    }
    if (attempt == 0 && !may_be_removed && entry->directory == kernel_entry->directory &&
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
  if (const auto watch = watches_.find(id); watch != watches_.end()) {
    watch->second.has_move_timed_out = attempt == kMaxAttemptCount;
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
  const auto walk = helper_walks_.emplace(helper_walks_.end());
  Status status;
  do {
    status = co_await helper_.OpenPath(path, walk->thread_id);
    EndMove(*walk, status.has_value());
  } while (status && std::exchange(walk->needs_repetition, false));
  helper_walks_.erase(walk);
  co_return status;
}

}  // namespace diskbound
