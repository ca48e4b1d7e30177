#include "frontend/fuse/sync_operations.h"

#include <linux/fuse.h>

#include <cstring>

#include "frontend/fuse/dispatch.h"

namespace diskbound {
namespace {

// No inode has this node id.
constexpr fuse_ino_t kWholeMountNodeId = 0;

Task<Status> SyncDirectoryOrMount(Request& request, fuse_ino_t node_id, int /*is_data_only*/,
                                  fuse_file_info /*directory*/) {
  // A change of a directory is durable when its call returns.
  if (node_id != kWholeMountNodeId) {
    co_return Status();
  }
  co_return co_await SyncMount(request.GetMount(), request.GetThreadId());
}

}  // namespace

Task<Status> SyncMount(MountState& mount, pid_t thread_id) {
  const uint64_t reported_loss_count = mount.loss_reports.GetReportedCount();
  // sync(2) only starts the writeback of mapped pages.
  const Status writeback_status = co_await mount.kernel_cache.WriteBackAllPages();
  const Status commit_status = co_await mount.filesystem.SyncAllFiles();
  const uint64_t loss_count = mount.filesystem.GetLossCount();
  if (!co_await mount.loss_reports.TakeReport(thread_id, reported_loss_count, loss_count)) {
    co_return commit_status ? writeback_status : commit_status;
  }
  co_return HasErrorCode(commit_status, ENOSPC)
      ? commit_status
      : MakeError(ErrorKind::kDataLoss, "writes were lost since the previous syncfs");
}

void AddSyncOperations(fuse_lowlevel_ops& operations) {
  operations.fsyncdir = Dispatch<SyncDirectoryOrMount>;
}

size_t ConvertSyncfsRequest(void* buffer) {
  struct {
    fuse_in_header header;
    fuse_fsync_in arguments;
  } request{};
  std::memcpy(&request.header, buffer, sizeof(request.header));
  request.header.len = sizeof(request);
  request.header.opcode = FUSE_FSYNCDIR;
  request.header.nodeid = kWholeMountNodeId;
  std::memcpy(buffer, &request, sizeof(request));
  return sizeof(request);
}

}  // namespace diskbound
