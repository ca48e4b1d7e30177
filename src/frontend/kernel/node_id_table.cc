#include "frontend/kernel/node_id_table.h"

#include <sys/stat.h>

#include <algorithm>

#include "frontend/fuse/libfuse.h"

namespace diskbound {

NodeIdTable::Key NodeIdTable::MakeKey(const Attributes& attributes, uint64_t parent_node_id) {
  return {attributes.id, S_ISDIR(attributes.mode) ? parent_node_id : 0};
}

uint64_t NodeIdTable::AddLookup(const Key& key, uint64_t excluded_node_id) {
  uint64_t node_id = FindNodeId(key);
  if (node_id == 0 || node_id == excluded_node_id) {
    const bool is_temporary = node_id != 0 && key.parent_node_id == 0;
    if (free_node_ids_.empty()) {
      entries_.emplace_back();
      free_node_ids_.push_back(entries_.size());
    }
    node_id = free_node_ids_.back();
    free_node_ids_.pop_back();
    CHECK(entries_[node_id - 1].lookup_count == 0);
    entries_[node_id - 1] = {.key = key, .is_temporary = is_temporary};
    if (!is_temporary) {
      node_ids_[key] = node_id;
    }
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
    entry.attributes.reset();
    // KernelCache can outlast the kernel's inode, and would take a new one of the file for retired.
    if (!entry.is_retired) {
      free_node_ids_.push_back(node_id);
    }
    min_valid_count_ = std::min(min_valid_count_, GetValidCount());
  }
}

bool NodeIdTable::TakeGrowth() {
  if (GetValidCount() < 2 * min_valid_count_ + kMinGrowthCount) {
    return false;
  }
  min_valid_count_ = GetValidCount();
  return true;
}

void NodeIdTable::SetParent(uint64_t node_id, uint64_t parent_node_id) {
  if (!FindDirectory(node_id)) {
    return;
  }
  const bool is_current = RemoveKey(node_id);
  Key& key = entries_[node_id - 1].key;
  key.parent_node_id = parent_node_id;
  if (is_current) {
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

std::optional<std::string> NodeIdTable::FindPath(uint64_t node_id) const {
  std::vector<uint64_t> ancestors;
  for (; node_id != FUSE_ROOT_ID; node_id = GetParent(node_id)) {
    // A parent that the kernel has forgotten may have been reused, even for a descendant.
    if (!FindDirectory(node_id) || ancestors.size() == entries_.size()) {
      return std::nullopt;
    }
    ancestors.push_back(node_id);
  }
  std::string path = "/";
  for (; !ancestors.empty(); ancestors.pop_back()) {
    path.append(GetName(ancestors.back())).push_back('/');
  }
  return path;
}

void NodeIdTable::RecordAttributes(uint64_t node_id, const Attributes& attributes) {
  Entry& entry = entries_.at(node_id - 1);
  if (!S_ISREG(attributes.mode)) {
    entry.attributes = std::make_unique<Attributes>(attributes);
  }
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
