// Stores the requests for the recounts that make usages exact again.
#pragma once

#include <map>
#include <set>

#include "node/session/session.h"

namespace diskbound {

// A recount satisfies ProjectEntry::requested_count_epoch only if its snapshot contains every
// commit of the earlier epochs. A request for a future epoch is *open*: the transactions of several
// epochs share it, and no recount starts until CloseRecountRequest has lowered it.
class RecountRequests {
 public:
  explicit RecountRequests(Volume& volume) : volume_(volume) {}

  // For a `transaction` that may leave the usage of `project` inexact. Unless a stored request
  // covers its epoch, adds a recall that stores one, and fails with kUnavailable. On a full volume
  // or with a damaged catalog, calls RequirePendingRequest instead.
  Task<Status> RequireRequest(Session& session, Transaction& transaction, ProjectId project);
  // Stores the request in EpochRecord::pending_recounts, which needs no block, and calls
  // DeferRequest if `transaction` commits. `project` may be kAllProjects.
  Task<Status> RequirePendingRequest(Session& session, Transaction& transaction, ProjectId project);
  // For the node that maintains the catalog: calls DeferRequest for each of the epoch record's
  // pending requests that the catalog lacks, and clears them once it has all.
  Task<> AdoptPendingRequests(Session& session);
  // Keeps a request in memory, to be stored after `delay`. `project` may be kAllProjects.
  void DeferRequest(ProjectId project, Duration delay = Duration::zero());
  // For a `transaction` that may remove the last link that a file has in `project`, to which it
  // stays charged. The project's recount then omits the file, and only another one can find it.
  void WatchUsageOnCommit(Transaction& transaction, const ProjectEntry& project);
  // Calls DeferRequest for all other projects if such a recount has changed the usage.
  void CheckWatchedUsages(const Catalog& catalog);
  // Tries to store the deferred requests whose time has come.
  Task<> StoreDeferredRequests(Session& session);
  // Call after each heartbeat. Returns the projects whose request this node has opened, once an
  // interval has passed without a cut. So a series of moves is followed by one recount.
  std::set<ProjectId> TakeSettledRequests(uint32_t epoch);

 private:
  struct WatchedUsage {
    // A recount changes this only if the usage was inexact.
    Usage base_usage;
    // Of the last transaction.
    uint32_t epoch = 0;
  };

  Task<Status> StoreOpenRequest(Session& session, ProjectId project);
  Task<Status> StoreRequiredRequest(Session& session, ProjectId project);
  // Replaces a deferred request for kAllProjects by one for each project.
  Task<> ExpandDeferredRequest(Session& session);

  Volume& volume_;
  // By project: when to store its request.
  std::map<ProjectId, Instant> deferred_times_;
  std::map<ProjectId, WatchedUsage> watched_usages_;
  std::set<ProjectId> opened_projects_;
  // The argument of the last TakeSettledRequests, unless a request has been opened since.
  std::optional<uint32_t> observed_epoch_;
  // A request could not be stored, so RequireRequest defers the others until this time.
  Instant retry_time_{};
  // The epoch record has had these, so either it or the catalog has them now.
  PendingRecounts stored_recounts_;
};

// Lets a recount of the current epoch satisfy the open request of `project`, if it has one.
Task<Status> CloseRecountRequest(Session& session, ProjectId project);

}  // namespace diskbound
