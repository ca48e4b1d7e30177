#include "node/quota/tree_count.h"

#include <absl/container/flat_hash_set.h>

#include "base/concurrency.h"

namespace diskbound {
namespace {

constexpr size_t kConcurrentDirectoryCount = 16;
constexpr size_t kConcurrentInodeCount = 128;

template <typename Value>
bool IsMissing(const Result<Value>& result) {
  return IsDamage(result) || HasErrorCode(result, ESTALE) || HasErrorCode(result, ENOENT);
}

}  // namespace

Task<Status> CountTree(const TreeSource& source, InodeId root, uint64_t max_inode_count,
                       StoredProjectVisitor visit, TreeCount& count) {
  std::vector<InodeId> directories = {root};
  absl::flat_hash_set<InodeId> linked_files;
  std::vector<InodeId> children;
  const auto list_directory = [&](InodeId directory) -> Task<Status> {
    const auto entries = co_await source.read_entries(directory);
    if (IsMissing(entries)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(entries);
    std::ranges::transform(*entries, std::back_inserter(children), &DirectoryEntry::inode);
    co_return Status();
  };
  const auto count_inode = [&](InodeId id) -> Task<Status> {
    const Result<Inode> inode = co_await source.read_inode(id);
    if (IsMissing(inode)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(inode);
    if (HasStoredProject(*inode)) {
      const bool is_new = inode->link_count == 1 || linked_files.insert(id).second;
      co_return is_new ? co_await visit(id, *inode) : Status();
    }
    count.usage += GetChargedUsage(id, *inode);
    if (S_ISDIR(inode->mode) && !IsProjectRoot(*inode)) {
      directories.push_back(id);
    }
    co_return Status();
  };
  // Depth first, so that the waiting directories do not grow with the tree.
  for (uint64_t remaining_count = max_inode_count; !directories.empty() && !count.is_partial;) {
    const size_t first_index =
        directories.size() - std::min(directories.size(), kConcurrentDirectoryCount);
    const std::vector<InodeId> batch(directories.begin() + first_index, directories.end());
    directories.resize(first_index);
    children.clear();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(batch, batch.size(), list_directory));
    count.is_partial = children.size() > remaining_count;
    children.resize(std::min(children.size(), remaining_count));
    remaining_count -= children.size();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(children, kConcurrentInodeCount, count_inode));
  }
  co_return Status();
}

Task<Status> StoreFileProject(Session& session, InodeId id, ProjectId project) {
  const Status status = co_await session.Run(
      [&](Transaction& transaction) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(id.GetAddress()));
        if (inode.link_count > 0 && HasStoredProject(inode) &&
            std::exchange(inode.project, project) != project) {
          transaction.Write(id.GetAddress(), inode);
        }
        co_return Status();
      },
      Visibility::kInternal);
  co_return IsMissing(status) ? Status() : status;
}

}  // namespace diskbound
