#include "node/quota/tree_count.h"

#include <map>

#include "base/concurrency.h"
#include "node/quota/quotas.h"

namespace diskbound {
namespace {

constexpr size_t kConcurrentDirectoryCount = 16;
constexpr size_t kConcurrentInodeCount = 128;

template <typename Value>
bool IsMissing(const Result<Value>& result) {
  return IsDamage(result) || HasErrorCode(result, ESTALE) || HasErrorCode(result, ENOENT);
}

// `inode` is the current value of `file`, which a walk has found in `project`.
Task<Result<bool>> MayHaveLeftProject(Session& session, const StoredProjectFile& file,
                                      const Inode& inode, ProjectId project) {
  if (inode.project != file.project || inode.change_time == file.change_time) {
    co_return inode.project != file.project;
  }
  // A file that is written all the time must be charged too.
  if (inode.link_count > 1) {
    co_return inode.change_time != inode.modification_time;
  }
  CO_ASSIGN_OR_RETURN(const auto enclosing, co_await FindChargedProject(session, inode.parent));
  co_return enclosing.value_or(project) != project;
}

}  // namespace

Task<Status> CountTree(const TreeSource& source, InodeId root, StoredProjectVisitor visit,
                       TreeCount& count) {
  std::vector<InodeId> directories = {root};
  // The files of which some links have been found, but not all.
  std::map<InodeId, StoredProjectFile> linked_files;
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
    count.is_partial = count.is_partial || source.should_stop();
    if (count.is_partial) {
      co_return Status();
    }
    const Result<Inode> inode = co_await source.read_inode(id);
    if (IsMissing(inode) || (inode && inode->link_count == 0)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(inode);
    if (HasStoredProject(*inode)) {
      const StoredProjectFile found = {id, inode->change_time, GetChargedUsage(id, *inode),
                                       inode->project, inode->link_count};
      if (--linked_files.try_emplace(id, found).first->second.outside_link_count > 0) {
        co_return Status();
      }
      const StoredProjectFile file = linked_files.extract(id).mapped();
      co_return co_await visit(file);
    }
    count.usage += GetChargedUsage(id, *inode);
    if (S_ISDIR(inode->mode) && !IsProjectRoot(*inode)) {
      directories.push_back(id);
    }
    co_return Status();
  };
  // Depth first, so that the waiting directories do not grow with the tree.
  while (!directories.empty() && !count.is_partial) {
    const size_t first_index =
        directories.size() - std::min(directories.size(), kConcurrentDirectoryCount);
    const std::vector<InodeId> batch(directories.begin() + first_index, directories.end());
    directories.resize(first_index);
    children.clear();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(batch, batch.size(), list_directory));
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(children, kConcurrentInodeCount, count_inode));
  }
  co_return co_await ForEachConcurrently(linked_files, kConcurrentInodeCount,
                                         [&](const auto& entry) { return visit(entry.second); });
}

Task<Status> StoreFileProject(Session& session, RecountRequests& requests,
                              const StoredProjectFile& file, ProjectId project) {
  // As a visible transaction it takes no reserve for the inode's copy, which a snapshot retains.
  const Status status = co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(file.id.GetAddress()));
    if (inode.link_count == 0 || !HasStoredProject(inode) || inode.project == project) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const bool may_have_left,
                        co_await MayHaveLeftProject(session, file, inode, project));
    if (may_have_left) {
      // Only another walk can tell whether a link remains in `project`.
      co_return co_await requests.RequireRequest(session, transaction, project);
    }
    CO_RETURN_IF_ERROR(co_await requests.RequireRequest(session, transaction, inode.project));
    inode.project = project;
    transaction.Write(file.id.GetAddress(), inode);
    co_return Status();
  });
  co_return HasErrorCode(status, ESTALE) || HasErrorCode(status, ENOENT) ? Status() : status;
}

}  // namespace diskbound
