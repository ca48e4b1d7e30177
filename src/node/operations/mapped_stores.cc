#include "node/operations/mapped_stores.h"

#include "base/coverage.h"
#include "node/operations/quota_checks.h"
#include "node/operations/root_reserve.h"
#include "node/operations/space_checks.h"

namespace diskbound {
namespace {

bool MayHaveHoles(const File& file) {
  return file.buffer &&
         CountMissingBlocks(file.buffer->GetLockedInode().GetValue(), file.buffer->GetSize()) > 0;
}

// Whether the offsets [begin, end) of `file` include a hole. Without `includes_buffer`, a block
// that has not been committed counts as one. Returns false without the write lock, whose release
// has outdated the page read.
Task<Result<bool>> HasHole(Node& node, File& file, uint64_t begin, uint64_t end,
                           bool includes_buffer) {
  const Semaphore::Permit permit = co_await file.mutex.Acquire();
  const std::shared_ptr<WriteBuffer> buffer = file.buffer;
  if (!buffer) {
    co_return false;
  }
  std::set<uint64_t> buffered_blocks;
  if (includes_buffer) {
    co_await buffer->WaitForBackgroundWrites();
    buffered_blocks = buffer->CollectBlocks();
  }
  const ExtentList root = buffer->GetLockedInode().GetValue().extents;
  const uint64_t end_block = GetBlockCount(std::min(end, buffer->GetSize()));
  for (uint64_t block = begin / kBlockSize; block < end_block;) {
    const auto next = buffered_blocks.lower_bound(block);
    const uint64_t gap_end = next != buffered_blocks.end() ? std::min(*next, end_block) : end_block;
    CO_ASSIGN_OR_RETURN(const uint64_t hole_count,
                        co_await CountUnmappedBlocks(node.data, root, block, gap_end));
    if (hole_count > 0) {
      co_return true;
    }
    block = gap_end + 1;
  }
  co_return false;
}

// Checks the limits in Node::store_limits that apply to `file`, and erases those that have room.
Task<Status> CheckStoreLimits(Node& node, Session& session, const Credentials& caller,
                              const std::shared_ptr<File>& file, bool is_charged) {
  if (const auto project = file->quota_project; project && node.store_limits.contains(*project)) {
    CO_RETURN_IF_ERROR(co_await CheckQuotaHasRoom(node, session, *project, is_charged));
    node.store_limits.erase(*project);
  }
  if (caller.uid != 0 && node.store_limits.contains(kAllProjects)) {
    CO_RETURN_IF_ERROR(co_await CheckRootReserveForWrite(node, session, caller, 1));
    node.store_limits.erase(kAllProjects);
  }
  co_return Status();
}

Task<Status> CheckWritablePages(Node& node, Session& session, const Credentials& caller,
                                std::shared_ptr<File> file, uint64_t begin, uint64_t end) {
  const Inode inode = file->buffer->GetLockedInode().GetValue();
  CO_ASSIGN_OR_RETURN(const bool is_charged, co_await TrackWrittenFile(node, session, file, inode));
  const bool is_limited =
      (file->quota_project && node.store_limits.contains(*file->quota_project)) ||
      (caller.uid != 0 && node.store_limits.contains(kAllProjects));
  if (!is_limited) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(bool has_hole,
                      co_await HasHole(node, *file, begin, end, /*includes_buffer=*/false));
  const Status status =
      has_hole ? co_await CheckStoreLimits(node, session, caller, file, is_charged) : Status();
  if (!status) {
    CO_ASSIGN_OR_RETURN(has_hole,
                        co_await HasHole(node, *file, begin, end, /*includes_buffer=*/true));
  }
  co_return has_hole ? status : Status();
}

}  // namespace

void RecordWriteback(Node& node, const std::shared_ptr<File>& file, size_t size) {
  if (!MayHaveHoles(*file)) {
    return;
  }
  node.store_limits.insert(kAllProjects);
  if (!file->quota_project || !HasQuota(file->buffer->GetSession(), file->quota_project)) {
    return;
  }
  node.store_limits.insert(*file->quota_project);
  if (file->buffer->GetLockedInode().GetValue().link_count == 0 ||
      node.uncharged_files.contains(file->id)) {
    AddUnchargedFile(node, file, file->buffer->GetLockedInode().GetValue()).block_count +=
        static_cast<int64_t>(GetBlockCount(size));
  }
}

Task<Status> AdmitWritablePages(Node& node, Session& session, const Credentials& caller,
                                std::shared_ptr<File> file, uint64_t begin, uint64_t end) {
  if (begin >= end || !MayHaveHoles(*file)) {
    co_return Status();
  }
  const Status status = co_await CheckWritablePages(node, session, caller, file, begin, end);
  // The kernel turns an error into SIGBUS, so a check that cannot decide admits the read.
  if (!HasErrorCode(status, EDQUOT) && !HasErrorCode(status, ENOSPC)) {
    co_return Status();
  }
  CountBranch("quota.page_read_refused");
  co_return status;
}

}  // namespace diskbound
