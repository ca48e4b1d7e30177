#include "node/operations/space_checks.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/file/checksum_mismatch.h"
#include "node/lock/size_push.h"

namespace diskbound {
namespace {

bool IsSelected(const File& file, WriteSelection selection) {
  if (selection.kind == WriteSelection::Kind::kCharged) {
    return HasChargedWrites(file, selection.project.value());
  }
  return (!selection.project || file.quota_project == selection.project) &&
         (selection.kind == WriteSelection::Kind::kAll || !file.IsUnstored());
}

}  // namespace

Task<Result<uint64_t>> CountUnmappedBlocks(DataReader& reader, const ExtentList& root,
                                           uint64_t begin, uint64_t end) {
  constexpr size_t kMaxExtentCount = 1024;
  uint64_t count = 0;
  for (ExtentList extents; begin < end; extents.clear()) {
    CO_RETURN_IF_ERROR(co_await reader.FindExtents(root, begin, end, extents, kMaxExtentCount));
    if (extents.empty()) {
      co_return count + end - begin;
    }
    for (const Extent& extent : extents) {
      count += std::max(begin, extent.file_block) - begin;
      begin = extent.file_block + extent.block_count;
    }
  }
  co_return count;
}

Task<Result<uint64_t>> CountHoleBlocks(Node& node, Session& session, InodeId id, uint64_t begin,
                                       uint64_t end) {
  uint64_t count = 0;
  CO_RETURN_IF_ERROR(
      co_await ReadInodeAndBlocks(session, id, [&](const Inode& inode) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(count,
                            co_await CountUnmappedBlocks(node.data, inode.extents, begin, end));
        co_return Status();
      }));
  co_return count;
}

Task<Status> CommitSelectedWrites(Node& node, Session& session, WriteSelection selection) {
  const CallContext& call = co_await GetCallContext();
  SharedCommits& commits =
      node.shared_commits.try_emplace(selection, node.volume.GetRuntime()).first->second;
  const uint64_t earlier_number = commits.started_number;
  const Semaphore::Permit commit_permit = co_await commits.mutex.Acquire();
  if (commits.completed_number > earlier_number) {
    CountBranch("quota.commit_shared");
    co_return Status();
  }
  CO_RETURN_IF_ERROR(session.IsRevoked() ? MakeError(ErrorKind::kRevoked)
                                         : call.CheckNotCancelled());
  ++commits.started_number;
  const auto needs_commit = [&](const File& file) {
    return file.buffer && file.buffer->HasWrites() && IsSelected(file, selection);
  };
  std::vector<std::shared_ptr<File>> files;
  for (const auto& [id, lock] : node.locks.GetHeldLocks()) {
    if (needs_commit(*lock.file)) {
      files.push_back(lock.file);
    }
  }
  std::ignore = co_await ForEachConcurrently(
      files, files.size(), [&](const std::shared_ptr<File>& file) -> Task<Status> {
        const Semaphore::Permit permit = co_await file->mutex.Acquire();
        if (needs_commit(*file)) {
          const bool is_committed =
              (co_await node.locks.Commit(*file, LockAction::kKeep)).has_value();
          commits.failure_count += is_committed ? 0 : 1;
          ScheduleSizePush(session, file);
        }
        co_return Status();
      });
  // A cancelled call sends no commit, so the next caller repeats its work.
  CO_RETURN_IF_ERROR(call.CheckNotCancelled());
  commits.completed_number = commits.started_number;
  co_return Status();
}

}  // namespace diskbound
