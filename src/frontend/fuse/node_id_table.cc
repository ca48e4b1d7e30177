#include "frontend/fuse/node_id_table.h"

#include "frontend/fuse/libfuse.h"

namespace diskbound {

uint64_t NodeIdTable::AddLookup(const Key& key, uint64_t excluded_node_id) {
  uint64_t& node_id = node_ids_[key];
  if (node_id == 0 || node_id == excluded_node_id) {
    if (free_node_ids_.empty()) {
      entries_.emplace_back();
      free_node_ids_.push_back(entries_.size());
    }
    node_id = free_node_ids_.back();
    free_node_ids_.pop_back();
    CHECK(entries_[node_id - 1].lookup_count == 0);
    entries_[node_id - 1] = {.key = key};
  }
  ++entries_[node_id - 1].lookup_count;
  return node_id;
}

void NodeIdTable::RemoveLookups(uint64_t node_id, uint64_t count) {
  if (node_id == FUSE_ROOT_ID) {
    return;
  }
  Entry& entry = entries_.at(node_id - 1);
  CHECK(count <= entry.lookup_count);
  entry.lookup_count -= count;
  if (count > 0 && entry.lookup_count == 0) {
    RemoveKey(node_id);
    free_node_ids_.push_back(node_id);
  }
}

void NodeIdTable::SetParent(uint64_t node_id, uint64_t parent_node_id) {
  if (node_id == 0 || node_id > entries_.size()) {
    return;
  }
  Key& key = entries_[node_id - 1].key;
  if (key.parent_node_id != 0 && RemoveKey(node_id)) {
    key.parent_node_id = parent_node_id;
    node_ids_[key] = node_id;
  }
}

std::optional<InodeId> NodeIdTable::FindDirectory(uint64_t node_id) const {
  if (node_id == 0 || node_id > entries_.size()) {
    return std::nullopt;
  }
  const Entry& entry = entries_[node_id - 1];
  return entry.lookup_count > 0 && entry.key.parent_node_id != 0 ? std::optional(entry.key.inode)
                                                                 : std::nullopt;
}

bool NodeIdTable::RemoveKey(uint64_t node_id) {
  const auto found = node_ids_.find(entries_[node_id - 1].key);
  if (found == node_ids_.end() || found->second != node_id) {
    return false;
  }
  node_ids_.erase(found);
  return true;
}

}  // namespace diskbound
