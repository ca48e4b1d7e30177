// The entries, owners and modes that a history's commits produced, at any tick.
#pragma once

#include "testing/simulator/history.h"

namespace diskbound {

// The queries cover the ticks from an operation's invocation to its commit or return. Whether the
// commits are legal is for NamespaceModel to decide.
class CommitTimeline {
 public:
  struct Ownership {
    uint32_t uid = 0;
    uint32_t gid = 0;
    // As st_mode.
    uint32_t mode = 0;
  };

  explicit CommitTimeline(const History& history);

  // Returns the inodes that `entry` pointed to. For a committed `operation`, that is only the one
  // just before the commit.
  [[nodiscard]] std::vector<InodeId> GetEntryInodes(const EntryName& entry,
                                                    const Operation& operation) const;
  // Returns the directories that had an entry for `inode`.
  [[nodiscard]] std::vector<InodeId> GetParents(InodeId inode, const Operation& operation) const;
  [[nodiscard]] std::vector<Ownership> GetOwnerships(InodeId inode,
                                                     const Operation& operation) const;
  [[nodiscard]] bool IsRemoved(InodeId directory, const Operation& operation) const;

 private:
  void AddCommit(const Operation& operation);

  std::map<std::pair<InodeId, std::string>, std::map<Tick, InodeId>> entries_;
  std::map<InodeId, std::map<Tick, Ownership>> ownerships_;
  std::map<InodeId, Tick> removal_ticks_;
};

}  // namespace diskbound
