#include "frontend/callers/request_prediction.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <ranges>

namespace diskbound {
namespace {

// Returns whether `queries` had `node_id`.
bool RemoveQuery(std::vector<uint64_t>& queries, uint64_t node_id) {
  const auto found = std::ranges::find(queries, node_id);
  if (found == queries.end()) {
    return false;
  }
  queries.erase(found);
  return true;
}

}  // namespace

RequestPrediction::PathUse RequestPrediction::GetPathUse(const SystemCall& call,
                                                         bool is_last_path) {
  if (const std::optional<int> flags = call.GetOpenFlags()) {
    const bool opens_file = (*flags & O_PATH) == 0;
    return {.creates_name = opens_file && (*flags & O_CREAT) != 0, .queries_target = opens_file};
  }
  if (call.IsRename()) {
    return {.creates_name = is_last_path, .removes_name = true};
  }
  switch (call.number) {
#ifdef SYS_open
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_symlink:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
      return {.creates_name = is_last_path};
#ifdef SYS_open
    case SYS_link:
#endif
    case SYS_linkat:
      // With fs.protected_hardlinks, the kernel checks the permissions of the source.
      return {.creates_name = is_last_path, .queries_target = !is_last_path};
#ifdef SYS_open
    case SYS_unlink:
    case SYS_rmdir:
#endif
    case SYS_unlinkat:
      return {.removes_name = true};
#ifdef SYS_open
    case SYS_readlink:
#endif
    case SYS_readlinkat:
      return {.reads_link = true};
    default:
      return {.queries_target = true};
  }
}

bool RequestPrediction::ChangesEntry(const SystemCall& call) {
  const PathUse use = GetPathUse(call, /*is_last_path=*/true);
  return use.creates_name || use.removes_name;
}

RequestPrediction::RequestPrediction(const NodeIdTable& node_ids, const SystemCall& call,
                                     std::vector<CallerPath> paths)
    : node_ids_(node_ids) {
  for (CallerPath& path : paths) {
    const bool is_first = walks_.empty();
    const PathUse use = GetPathUse(call, &path == &paths.back());
    Walk& walk = walks_.emplace_back(std::move(path), use);
    EnterDirectory(walk, {walk.path.start_node_id, 0});
    if (is_first) {
      RemoveQuery(walk.queries, walk.path.start_node_id);
    } else if (!walk.path.has_known_start) {
      walk.queries.clear();
    }
  }
}

void RequestPrediction::EnterDirectory(Walk& walk, Position position) const {
  const std::vector<std::string>& names = walk.path.names;
  for (; position.name_index < names.size(); ++position.name_index) {
    walk.queries.push_back(position.directory);
    const std::string& name = names[position.name_index];
    if (name == ".." && node_ids_.FindDirectory(position.directory)) {
      position.directory = node_ids_.GetParent(position.directory);
    } else if (name != "." && name != "..") {
      if (position.name_index + 1 == names.size() &&
          (walk.use.creates_name || walk.use.removes_name)) {
        // The check of the write permission.
        walk.queries.push_back(position.directory);
      }
      walk.next = position;
      return;
    }
  }
  walk.next = {};
  if (walk.use.queries_target) {
    walk.queries.push_back(position.directory);
  }
}

bool RequestPrediction::ConsumeAttributeQuery(uint64_t node_id) {
  // A walk's check of the search permission precedes every check of a write permission.
  for (Walk& walk : walks_ | std::views::reverse) {
    if (RemoveQuery(walk.queries, node_id)) {
      return true;
    }
  }
  return false;
}

std::optional<RequestPrediction::Position> RequestPrediction::MatchNextLookup(
    const Walk& walk, uint64_t parent_node_id, const std::string& name) {
  const std::vector<std::string>& names = walk.path.names;
  if (walk.next.directory != parent_node_id) {
    return std::nullopt;
  }
  const size_t end_index = walk.path.may_have_prefix ? names.size() : walk.next.name_index + 1;
  for (size_t index = walk.next.name_index; index < end_index; ++index) {
    if (names[index] == name) {
      return Position{parent_node_id, index};
    }
  }
  return std::nullopt;
}

bool RequestPrediction::ConsumeLookup(uint64_t parent_node_id, const std::string& name) {
  for (walk_index_ = 0; walk_index_ < walks_.size(); ++walk_index_) {
    Walk& walk = walks_[walk_index_];
    if (const std::optional<Position> position = MatchNextLookup(walk, parent_node_id, name)) {
      walk.previous = *position;
      walk.next = {};
      walk.may_repeat_lookup = true;
      walk.path.may_have_prefix = false;
      return true;
    }
  }
  for (walk_index_ = 0; walk_index_ < walks_.size(); ++walk_index_) {
    Walk& walk = walks_[walk_index_];
    if (walk.may_repeat_lookup && walk.previous.directory == parent_node_id &&
        walk.path.names[walk.previous.name_index] == name) {
      walk.may_repeat_lookup = false;
      std::erase_if(walk.queries, [&](uint64_t node_id) { return node_id != parent_node_id; });
      return true;
    }
  }
  return false;
}

void RequestPrediction::RecordLookupReply(uint64_t node_id, uint32_t mode) {
  Walk& walk = walks_.at(walk_index_);
  const size_t next_index = walk.previous.name_index + 1;
  const bool is_last = next_index == walk.path.names.size();
  walk.next = {};
  walk.link_node_id = S_ISLNK(mode) ? node_id : 0;
  const bool is_failure = node_id == 0 ? !is_last || !walk.use.creates_name
                                       : !is_last && !S_ISDIR(mode) && !S_ISLNK(mode);
  // EEXIST, unless the call opens or replaces the file.
  const bool is_name_taken =
      node_id != 0 && is_last && walk.use.creates_name && !walk.use.removes_name;
  if (is_failure || is_name_taken) {
    for (Walk& other : walks_) {
      other.queries.clear();
    }
  }
  if (node_id != 0 && (is_last || S_ISDIR(mode))) {
    EnterDirectory(walk, {node_id, next_index});
  }
}

void RequestPrediction::RecordCreation(uint64_t node_id) {
  walks_ = {Walk{.queries = {node_id}}};
  walk_index_ = 0;
}

std::optional<std::vector<CallerPath>> RequestPrediction::FollowLink(uint64_t node_id,
                                                                     CallerPath target) {
  if (walk_index_ >= walks_.size() || walks_[walk_index_].link_node_id != node_id) {
    return std::nullopt;
  }
  Walk& walk = walks_[walk_index_];
  const auto remaining_names = walk.path.names | std::views::drop(walk.previous.name_index + 1);
  if (walk.use.reads_link && remaining_names.empty()) {
    return std::nullopt;
  }
  target.names.insert(target.names.end(), remaining_names.begin(), remaining_names.end());
  if (target.start_node_id == 0) {
    target.start_node_id = walk.previous.directory;
  }
  walk = {std::move(target), walk.use};
  EnterDirectory(walk, {walk.path.start_node_id, 0});
  std::vector<CallerPath> paths;
  for (const Walk& remaining : walks_ | std::views::drop(walk_index_)) {
    paths.push_back(remaining.path);
  }
  return paths;
}

}  // namespace diskbound
