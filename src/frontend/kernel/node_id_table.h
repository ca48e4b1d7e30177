// Maps the kernel's 64-bit FUSE node ids to inode ids, which are wider.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "node/api/types.h"

namespace diskbound {

// A node id is valid for as long as its lookup count is positive. The root has node id 1 for ever,
// and 0 is never a node id. Every `node_id` argument must be valid unless stated otherwise.
class NodeIdTable {
 public:
  struct Key {
    bool operator==(const Key&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.inode, key.parent_node_id);
    }

    InodeId inode;
    // Set only for a directory. The kernel gives a directory one parent, and fails a lookup with
    // ESTALE if it cannot lock the previous one, which during a rename it never can. So a directory
    // that another node has moved gets another node id.
    uint64_t parent_node_id = 0;
  };

  explicit NodeIdTable(InodeId root) { AddLookup({root}); }

  static Key MakeKey(const Attributes& attributes, uint64_t parent_node_id);

  // Adds 1 to the lookup count of the node id of `key`, and returns that id. If it would be
  // `excluded_node_id`, which may be any number, the result is a new id. A directory keeps that id.
  // For any other file it is temporary, because a second kernel inode has its own pages and pipe.
  uint64_t AddLookup(const Key& key, uint64_t excluded_node_id = 0);
  // Returns the node id that AddLookup would return, or 0 if that is a new one.
  [[nodiscard]] uint64_t FindNodeId(const Key& key) const {
    const auto found = node_ids_.find(key);
    return found != node_ids_.end() ? found->second : 0;
  }
  // Keeps `node_id` valid until a matching RemoveLookups.
  void AddReference(uint64_t node_id) { ++entries_.at(node_id - 1).lookup_count; }
  void RemoveLookups(uint64_t node_id, uint64_t count);
  // Records that the kernel has moved `node_id`, if it is a directory. Ignores an invalid id.
  void SetParent(uint64_t node_id, uint64_t parent_node_id);
  // These two describe the kernel's dentry of a directory other than the root.
  [[nodiscard]] uint64_t GetParent(uint64_t node_id) const {
    return entries_.at(node_id - 1).key.parent_node_id;
  }
  [[nodiscard]] const std::string& GetName(uint64_t node_id) const {
    return entries_.at(node_id - 1).name;
  }
  // Returns the path of that dentry from the volume's root, with a slash at both ends.
  [[nodiscard]] std::optional<std::string> FindPath(uint64_t node_id) const;
  // Ignores an id that is invalid or not a directory's.
  void SetName(uint64_t node_id, std::string_view name) {
    if (FindDirectory(node_id)) {
      entries_[node_id - 1].name = name;
    }
  }
  // Returns nothing for an invalid id, and for one that is not a directory's.
  [[nodiscard]] std::optional<InodeId> FindDirectory(uint64_t node_id) const;
  // Makes all later lookups of the inode return another node id.
  void RetireNodeId(uint64_t node_id) {
    RemoveKey(node_id);
    entries_[node_id - 1].is_retired = true;
  }
  [[nodiscard]] bool IsRetired(uint64_t node_id) const {
    return entries_.at(node_id - 1).is_retired;
  }
  // Makes later lookups of a directory in `parent_node_id` return its `node_id`.
  void RestoreNodeId(uint64_t node_id, uint64_t parent_node_id) {
    RemoveKey(node_id);
    Key& key = entries_.at(node_id - 1).key;
    key.parent_node_id = parent_node_id;
    node_ids_[key] = node_id;
  }
  [[nodiscard]] InodeId GetInode(uint64_t node_id) const {
    return entries_.at(node_id - 1).key.inode;
  }
  // Such an id belongs to one lookup, and must not be opened.
  [[nodiscard]] bool IsTemporary(uint64_t node_id) const {
    return entries_.at(node_id - 1).is_temporary;
  }

  // Records the attributes of a reply, for FindAttributes.
  void RecordAttributes(uint64_t node_id, const Attributes& attributes);
  // Returns null for a regular file.
  [[nodiscard]] const Attributes* FindAttributes(uint64_t node_id) const {
    return entries_.at(node_id - 1).attributes.get();
  }

  // An upper bound of the valid node ids.
  [[nodiscard]] uint64_t GetMaxNodeId() const { return entries_.size(); }
  // Returns whether the number of valid node ids has grown to kMinGrowthCount more than twice its
  // minimum since this last returned true.
  bool TakeGrowth();
  static constexpr size_t kMinGrowthCount = 16384;

 private:
  struct Entry {
    Key key;
    uint64_t lookup_count = 0;
    std::string name;
    std::unique_ptr<Attributes> attributes;
    bool is_temporary = false;
    bool is_retired = false;
  };

  // Returns whether `node_id` was the current node id of its key.
  bool RemoveKey(uint64_t node_id);
  [[nodiscard]] size_t GetValidCount() const { return entries_.size() - free_node_ids_.size(); }

  // Indexed by node id minus 1.
  std::deque<Entry> entries_;
  std::vector<uint64_t> free_node_ids_;
  absl::flat_hash_map<Key, uint64_t> node_ids_;
  size_t min_valid_count_ = 0;
};

}  // namespace diskbound
