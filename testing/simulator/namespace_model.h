// The reference model of directories and inodes: a sequential POSIX namespace.
#pragma once

#include <map>
#include <set>
#include <string>

#include "testing/simulator/history.h"

namespace diskbound {

class NamespaceModel {
 public:
  explicit NamespaceModel(InodeId root);

  // Whether `operation` could return what it did in the current state, without changing the state.
  [[nodiscard]] bool AllowsResult(const Operation& operation) const;

  // Applies a change. Returns false if the model rejects it, or ends with other values than
  // `operation.committed_values` or than the operation returned.
  bool ApplyChange(const Operation& operation);

 private:
  struct ModelInode {
    // The S_IFMT bits.
    uint32_t type = 0;
    uint32_t link_count = 0;
    uint32_t uid = 0;
    uint32_t mode = 0;
    InodeId parent;
    std::map<std::string, InodeId> entries;
    std::span<const uint8_t> symlink_target;
    std::map<std::string, Bytes> extended_attributes;
  };

  // Returns a null InodeId if there is no such entry.
  [[nodiscard]] InodeId FindEntry(const EntryName& entry) const;
  void ApplyInodeChange(const Operation& operation);
  // Every error that applies, except those of permissions. POSIX leaves the choice between them
  // open.
  [[nodiscard]] std::set<int> GetErrors(const Operation& operation) const;
  void AddRenameErrors(const Operation& operation, std::set<int>& errors) const;
  [[nodiscard]] bool MatchesSuccess(const Operation& operation) const;
  [[nodiscard]] bool MatchesListing(const Operation& operation) const;
  // An inode that was never created has no type and no links.
  [[nodiscard]] const ModelInode& GetInode(InodeId id) const;
  [[nodiscard]] bool IsDirectory(InodeId id) const;
  [[nodiscard]] bool IsInSubtree(InodeId directory, InodeId subtree_root) const;
  // Points `entry` at `id`, or removes it if `id` is null, and adjusts both inodes.
  void SetEntry(const EntryName& entry, InodeId id);

  InodeId root_;
  std::map<InodeId, ModelInode> inodes_;
};

}  // namespace diskbound
