// The entries of one directory, as a node caches them under a contents key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/api/types.h"

namespace diskbound {

class DirectoryEntries {
 public:
  struct Target {
    InodeId inode;
    // As DirectoryEntry::type.
    uint8_t type = 0;
  };

  // Replaces the leaf at `sector` by `body`, a valid LeafBucket without deferred intents. Returns
  // the inodes whose entries that has removed.
  std::vector<InodeId> SetLeaf(SectorNumber sector, const Bytes& body);
  [[nodiscard]] bool HasLeaf(SectorNumber sector, const Bytes& body) const;

  [[nodiscard]] std::optional<DirectoryEntry> FindEntry(const std::string& name) const;
  [[nodiscard]] const auto& GetTargets() const { return targets_; }
  // The number of entries and leaves, to which the memory is proportional.
  [[nodiscard]] size_t GetSize() const { return targets_.size() + leaves_.size(); }
  // Has the order of ReadEntries.
  std::shared_ptr<const Listing> GetListing(InodeId parent);

 private:
  std::map<SectorNumber, Bytes> leaves_;
  absl::flat_hash_map<std::string, Target> targets_;
  // Null after a change.
  std::shared_ptr<const Listing> listing_;
};

}  // namespace diskbound
