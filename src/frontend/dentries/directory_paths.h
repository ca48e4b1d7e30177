// Keeps getcwd(2), ".." and nested mounts right when another node renames a working directory, a
// mount point or an ancestor.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "frontend/callers/system_call.h"
#include "frontend/kernel/kernel.h"
#include "frontend/kernel/node_id_table.h"
#include "frontend/linux/helper_process.h"
#include "node/api/filesystem.h"

namespace diskbound {

// The kernel answers both from its dentries, without a request, and moves a dentry only when a
// lookup of the new name returns the old node id. So the node holds a path key for each such
// directory, and when a peer recalls it, the helper process looks the new path up.
// journal/working-directories.md has the alternatives.
class DirectoryPaths {
 public:
  DirectoryPaths(Runtime& runtime, Filesystem& filesystem, NodeIdTable& node_ids,
                 WorkerPool& workers, HelperProcess& helper, Kernel& kernel);
  DirectoryPaths(const DirectoryPaths&) = delete;
  DirectoryPaths& operator=(const DirectoryPaths&) = delete;

  // Keeps the path of `node_id` current while it is a process's working directory, or about to
  // become one. Ignores an id that is not a directory's. The caller must hold no kernel lock.
  // Fails with ESTALE, at which the kernel repeats the call of `thread_id`, if a watched dentry has
  // replaced one on that path.
  Task<Status> PrepareDirectoryChange(pid_t thread_id, uint64_t node_id);
  // Likewise fails with ESTALE if the directory is open under another dentry, which has replaced
  // that of `node_id`. The kernel keeps the locks of each apart, so both functions fail with
  // ETIMEDOUT if the kernel keeps refusing to move the open dentry.
  Task<Status> PrepareOpen(pid_t thread_id, uint64_t node_id);
  // Returns another node id under which the directory `node_id` is open, or 0.
  [[nodiscard]] uint64_t FindOtherOpenDentry(uint64_t node_id) const;
  // For a request of `call` that has found the kernel's parent of `node_id` outdated. Moves the
  // dentry, and fails with ESTALE if that is impossible and a path of `call` contains "..".
  Task<Status> CorrectParent(pid_t thread_id, SystemCall call, uint64_t node_id);
  // A directory that stays open is watched after a delay, so that tree walks acquire few keys.
  void RecordOpen(uint64_t node_id);
  void RecordRelease(uint64_t node_id);
  // Records a request that may belong to chdir(2). The directory is watched once a scan shows it as
  // a working directory.
  void RecordUnknownCall(uint64_t node_id);
  // The kernel detaches the mounts below a dentry whose name has gone, so their paths are watched.
  // A mount sends only the requests of its path walk, for each of which one of these is called.
  void RecordPathWalk(pid_t thread_id, const SystemCall& call);
  // Precedes the reply to a lookup. Returns the directory's key if `thread_id` is mounting.
  Task<PathKey> PrepareMountLookup(pid_t thread_id, Attributes attributes);
  // Follows that reply. The directory of an open with O_PATH is watched once a scan shows a mount.
  void RecordMountLookup(pid_t thread_id, uint64_t node_id, PathKey key);
  // A RENAME holds the result while it runs.
  [[nodiscard]] std::shared_ptr<void> GetRenameToken() const { return rename_token_; }
  // Follows the reply to a local rename of `node_id`, which may be any number.
  void WatchNewAncestors(uint64_t node_id);
  // Precedes the reply to each lookup of `name` in `parent_node_id`. `inode` is absent if it fails.
  // The kernel may have been revalidating a watched dentry under that name, and then removes it
  // although it has moved meanwhile.
  void RecordLookupResult(pid_t thread_id, uint64_t parent_node_id, const std::string& name,
                          std::optional<InodeId> inode);
  // Precedes the reply to a lookup by `thread_id` that has found `key`. If the reply is to move a
  // watched dentry, counts the lookup and returns that node id. Otherwise returns 0.
  Task<uint64_t> PrepareLookupReply(pid_t thread_id, NodeIdTable::Key key);

 private:
  // Holds a reference to its node id.
  struct Watch {
    uint64_t node_id = 0;
    PathKey key;
    Instant use_time;
    // Whether the kernel refused every attempt of the last MoveDentryIfRenamed.
    bool has_move_timed_out = false;
  };

  enum class WalkKind : uint8_t { kMount, kPathOpen };

  struct OpenState {
    size_t handle_count = 0;
    bool was_open_at_last_scan = false;
  };

  // Expires at `time`, but only once the kernel has refused a move, and so not by an outage alone.
  struct MoveDeadline {
    Instant time;
    // `refused_move_count_` at the start of the wait.
    uint64_t refused_move_count = 0;
  };

  // A path walk by the helper.
  struct HelperWalk {
    pid_t thread_id = 0;
    // The node id that its last lookup got for `key`, if the kernel may refuse that move, or 0.
    uint64_t moving_node_id = 0;
    NodeIdTable::Key key;
    // Another lookup has not waited for the outcome, and so may have removed the moved dentry.
    bool needs_repetition = false;
  };

  // Whether another dentry of the directory `node_id` is watched. Moving that takes a lookup.
  [[nodiscard]] bool WatchesOtherDentry(uint64_t node_id) const {
    const auto found = watches_.find(node_ids_.GetInode(node_id));
    return found != watches_.end() && found->second.node_id != node_id;
  }
  // The part of PrepareDirectoryChange that fails with ESTALE or ETIMEDOUT.
  Task<Status> CheckPathNotReplaced(pid_t thread_id, uint64_t node_id);
  // Returns the directory `node_id` and as many ancestors as a path can have, without the root.
  [[nodiscard]] std::vector<uint64_t> ListPath(uint64_t node_id) const;
  Task<Status> WatchPath(uint64_t node_id);
  [[nodiscard]] bool WatchesOtherPath(uint64_t node_id) const;
  // Updates the watched dentries of the directories on the path of `node_id`, and returns whether
  // lookups now yield one of them instead, or nothing at `deadline`.
  Task<std::optional<bool>> IsPathReplaced(uint64_t node_id, MoveDeadline deadline);
  // Returns the result of `task`, or nothing at `deadline` or once the request is abandoned. `task`
  // then continues.
  Task<std::optional<Status>> RunUntilDeadline(Task<Status> task, MoveDeadline deadline);
  void StartCandidateScans();
  Task<> RunCandidateScans();
  // Returns the node ids of the open and the queried directories that need a watch.
  Task<std::vector<uint64_t>> CollectCandidates();
  // Calls WatchPath for the directory `id` if it is watched.
  Task<> RenewWatch(InodeId id);
  // Holds `key` until the path is watched.
  Task<> WatchMountPath(uint64_t node_id, PathKey key);
  Task<Status> AddWatch(uint64_t node_id);
  Task<> MaintainWatches();
  // Moves the kernel's dentry of the directory `id` if it is watched and its name is out of date.
  Task<Status> RefreshName(InodeId id);
  // Likewise, and then waits for the other RefreshName calls for `id`.
  Task<Status> CompleteRefreshes(InodeId id);
  Task<Status> ServeRecall(InodeId id);
  // Watches the path of `node_id`, and updates its name.
  Task<Status> RefreshDentry(uint64_t node_id);
  // With `may_be_removed`, it looks the name up even if that is unchanged.
  Task<Status> MoveDentryIfRenamed(InodeId id, bool may_be_removed = false);
  // Looks the watched directory `id` up again, once `thread_id` has applied its reply.
  Task<> RestoreDentry(InodeId id, pid_t thread_id);
  // Returns the entry that the kernel has for `id`, if that is watched.
  [[nodiscard]] std::optional<EntryName> GetKernelEntry(InodeId id) const;
  // Makes the kernel look up the path of `entry`.
  Task<Status> MoveDentry(EntryName entry);
  HelperWalk* FindHelperWalk(pid_t thread_id);
  void EndMove(HelperWalk& walk, bool has_succeeded);

  Runtime& runtime_;
  Filesystem& filesystem_;
  NodeIdTable& node_ids_;
  WorkerPool& workers_;
  HelperProcess& helper_;
  Kernel& kernel_;
  std::map<InodeId, Watch> watches_;
  // The current and the earlier names of watched dentries, by the node id of the parent.
  BoundedCache<std::pair<uint64_t, std::string>, InodeId> watched_names_{kThreadHistorySize};
  // Of the running MoveDentry calls.
  std::list<HelperWalk> helper_walks_;
  WaitQueue move_ended_{runtime_};
  uint64_t refused_move_count_ = 0;
  const std::shared_ptr<void> rename_token_ = std::make_shared<bool>();
  // Of the running RefreshName calls.
  std::multiset<InodeId> refreshing_ids_;
  WaitQueue refresh_ended_{runtime_};
  // The threads whose last CheckPathNotReplaced failed with ESTALE.
  BoundedCache<pid_t, bool> repeating_threads_{kThreadHistorySize};
  // By directory and node id.
  std::map<std::pair<InodeId, uint64_t>, OpenState> open_directories_;
  // The node id of each inode number's latest RecordUnknownCall since the last scan.
  std::map<uint64_t, uint64_t> queried_node_ids_;
  // The threads whose current path walk may lead to a mount.
  BoundedCache<pid_t, WalkKind> mount_walks_{kThreadHistorySize};
  // The directories that walks of kind kPathOpen have found since the last scan.
  std::set<uint64_t> opened_node_ids_;
  bool is_maintenance_running_ = false;
  bool is_scanning_candidates_ = false;
};

}  // namespace diskbound
