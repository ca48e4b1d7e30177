// Merges the small orphans of all nodes' queues into garbage inodes, sorted by block.
#pragma once

#include "node/reclamation/reclaimer.h"

namespace diskbound {

class Session;

// Waits for a complete grace period, and returns the open files of every node that can commit.
Task<Result<absl::flat_hash_set<BlockNumber>>> WaitForOpenFiles(Membership& membership);

// Files of one age share groups, but all nodes delete them. The release of a garbage inode frees
// them with one compare-and-write per group. Nodes take turns, but any number may merge at once.
// Owners free what the turns leave. See docs/internals/reclamation.md.
class OrphanMerger {
 public:
  OrphanMerger(Session& session, const Reclaimer& reclaimer)
      : session_(session), reclaimer_(reclaimer) {}

  // Runs this node's turns until the channel is revoked.
  Task<> Run();

  // Whether the peers' orphans may be on their way to this node's queue.
  [[nodiscard]] bool IsMerging() const { return is_merging_; }

 private:
  Session& session_;
  const Reclaimer& reclaimer_;
  // A queue record that refuses writes would otherwise fail the same transaction in every turn.
  std::set<uint64_t> refused_sectors_;
  bool is_merging_ = false;
};

}  // namespace diskbound
