#include "tools/tree/usage_summary.h"

#include <cstring>
#include <set>

namespace diskbound {
namespace {

// Returns `path` and its ancestors down to `max_depth`, from the root on.
std::vector<std::string> ListSummarizedPaths(const std::string& path, size_t max_depth) {
  std::vector<std::string> paths = {""};
  while (paths.size() <= max_depth && paths.back().size() < path.size()) {
    paths.push_back(path.substr(0, path.find('/', paths.back().size() + 1)));
  }
  return paths;
}

void AddTreeUsage(TreeUsage& total, const TreeUsage& usage) {
  total.file_count += usage.file_count;
  total.size_bytes += usage.size_bytes;
  total.allocated_bytes += usage.allocated_bytes;
}

}  // namespace

Status UsageSummary::AddEntry(const std::string& directory_path, const ListedEntry& entry) {
  const EntryStatus& status = entry.status;
  const std::vector<std::string> paths = ListSummarizedPaths(directory_path, max_depth_);
  if (S_ISDIR(status.mode)) {
    if (paths.size() <= max_depth_) {
      usage_.try_emplace(directory_path + '/' + entry.name);
    }
    return {};
  }
  const TreeUsage usage = {1, status.size, status.allocated_bytes};
  if (status.link_count > 1) {
    return linked_files_.Add(
        {status.inode_number, status.generation},
        std::string(reinterpret_cast<const char*>(&usage), sizeof(usage)) + paths.back());
  }
  for (const std::string& path : paths) {
    AddTreeUsage(usage_[path], usage);
  }
  return {};
}

Result<std::map<std::string, TreeUsage>> UsageSummary::TakeUsage() {
  RETURN_IF_ERROR(linked_files_.Drain([this](const PathGroups::Batch& files) {
    for (const std::vector<std::string>& links : files) {
      TreeUsage usage;
      std::memcpy(&usage, links.front().data(), sizeof(usage));
      std::set<std::string> paths;
      for (const std::string& link : links) {
        for (std::string& path : ListSummarizedPaths(link.substr(sizeof(usage)), max_depth_)) {
          paths.insert(std::move(path));
        }
      }
      for (const std::string& path : paths) {
        AddTreeUsage(usage_[path], usage);
      }
    }
  }));
  return std::move(usage_);
}

}  // namespace diskbound
