// Counts projects in the background, while they change.
#pragma once

#include <map>

#include "node/projects/snapshot_tree.h"
#include "node/quota/tree_count.h"

namespace diskbound {

// A recount walks a temporary snapshot, and stores its usage less the counters' values at its cut
// as ProjectEntry::base_usage. Any node can continue it, and several may run it at once.
class Recounter {
 public:
  Recounter(Volume& volume, CatalogReader& catalog, SnapshotTree& snapshots,
            RecountRequests& requests)
      : volume_(volume), catalog_(catalog), snapshots_(snapshots), requests_(requests) {}

  void StartSession(Session& session);

  // Requests a recount of the project whose root is `root`, and starts it. With `only_if_counted`,
  // does not wait, and does nothing for a project whose usage is not kept.
  Task<Status> RequestRecount(Session& session, InodeId root, bool only_if_counted);
  // Starts the recount that the project has been marked for, and waits briefly for its end.
  // Unlike a later one, it takes every file that also has links in other projects.
  Task<> StartRecount(Session& session, InodeId root);
  // For the node that maintains the catalog: starts the recounts that have waited for a lease
  // period, because their request is open or their node may have ended. Also requests one for each
  // usage that release 0.4.0 has counted, each incomplete count and each pending request.
  Task<> AdoptRecounts(Session& session, const Catalog& catalog);

  // How many inodes this node's walk of the project has counted, or 0.
  [[nodiscard]] uint64_t GetProgress(InodeId root) const;

 private:
  struct Run {
    explicit Run(Runtime& runtime) : finished(runtime) {}

    Event finished;
    TreeCount count;
    // A request has arrived since the catalog was read. It may be open.
    bool has_new_request = true;
    // This node has created the project's snapshot, or has adopted its count.
    bool owns_snapshot = false;
  };

  struct Retry {
    // The count that is repeated after `delay`.
    uint32_t count_epoch = 0;
    Duration delay{};
  };

  // Stores and starts the requests of this node, until the channel is revoked.
  Task<> ServeRequests(Session& session);
  std::shared_ptr<Run> SpawnRun(Session& session, InodeId root);
  Task<> RunUntilCounted(Session& session, InodeId root, std::shared_ptr<Run> run);
  // Returns whether nothing is left to do.
  Task<Result<bool>> RunStep(Session& session, InodeId root, Run& run);
  Task<Status> CountSnapshot(Session& session, ProjectEntry project, SnapshotEntry snapshot,
                             Run& run);
  // For a count of `snapshot` that has skipped `damage`. A medium error can be transient, so this
  // fails, and AdoptRecounts repeats the count, until the snapshot is three lease periods old.
  Status AcceptIncompleteCount(const SnapshotEntry& snapshot, const Error& damage);
  Task<Status> StoreCount(Session& session, SnapshotEntry snapshot, Usage base_usage,
                          bool is_complete);
  // Requests a recount if the stored count of `project` is incomplete, or may be of release 0.4.0.
  void RepeatUnreliableCount(const ProjectEntry& project);

  Volume& volume_;
  CatalogReader& catalog_;
  SnapshotTree& snapshots_;
  RecountRequests& requests_;
  // The epoch in which this node first joined.
  std::optional<uint32_t> first_epoch_;
  // For each project whose last count is incomplete.
  std::map<ProjectId, Retry> retries_;
  // By the project's root: the count_epoch that satisfies the last StartRecount.
  std::map<InodeId, uint32_t> started_epochs_;
  // Both by the project's root.
  std::map<InodeId, std::shared_ptr<Run>> runs_;
  std::map<InodeId, Instant> adoption_times_;
};

}  // namespace diskbound
