#include "frontend/fuse/sync_operations.h"

#include <linux/fuse.h>

#include <cstring>

#include "frontend/callers/sync_callers.h"
#include "frontend/fuse/dispatch.h"

namespace diskbound {
namespace {

// No inode has this node id.
constexpr fuse_ino_t kWholeMountNodeId = 0;

struct SyncResult {
  // The results of LossReports::GetReportedCount before, and of Filesystem::GetLossCount after.
  uint64_t reported_loss_count = 0;
  uint64_t loss_count = 0;
  Status status{};
};

Task<SyncResult> CommitMount(MountState& mount) {
  const uint64_t reported_loss_count = mount.loss_reports.GetReportedCount();
  // sync(2) only starts the writeback of mapped pages.
  const Status writeback_status = co_await mount.kernel_cache.WriteBackAllPages();
  const Status commit_status = co_await mount.filesystem.SyncAllFiles();
  co_return SyncResult{reported_loss_count, mount.filesystem.GetLossCount(),
                       commit_status ? writeback_status : commit_status};
}

// Also fails for each loss that no earlier call has reported. `thread_id` is the caller's, or 0.
Task<Status> TakeSyncStatus(MountState& mount, SyncResult result, pid_t thread_id) {
  const bool is_loss_reported = co_await mount.loss_reports.TakeReport(
      thread_id, result.reported_loss_count, result.loss_count);
  co_return !is_loss_reported || HasErrorCode(result.status, ENOSPC)
      ? result.status
      : MakeError(ErrorKind::kDataLoss, "writes were lost since the previous syncfs");
}

Task<Status> SyncDirectoryOrMount(Request& request, fuse_ino_t node_id, int /*is_data_only*/,
                                  fuse_file_info /*directory*/) {
  // A change of a directory is durable when its call returns.
  if (node_id != kWholeMountNodeId) {
    co_return Status();
  }
  const SyncResult result = co_await CommitMount(request.GetMount());
  co_return co_await TakeSyncStatus(request.GetMount(), result, request.GetThreadId());
}

struct BackgroundSync {
  explicit BackgroundSync(Runtime& runtime) : is_finished(runtime) {}

  Event is_finished;
  SyncResult result;
};

// Counts as a request, so that a stop waits for it.
Task<> RunBackgroundSync(MountState& mount, std::shared_ptr<BackgroundSync> sync) {
  ++mount.running_request_count;
  sync->result = co_await CommitMount(mount);
  sync->is_finished.Set();
  if (--mount.running_request_count == 0) {
    mount.idle_queue.NotifyAll();
  }
}

}  // namespace

Task<Status> SyncMountForTrigger(MountState& mount) {
  const std::string device = mount.holders.GetDevice().value_or("");
  const auto sync = std::make_shared<BackgroundSync>(mount.runtime);
  mount.runtime.Spawn(RunBackgroundSync(mount, sync));
  // The callers wait uninterruptibly, and a killed one needs two writes to end.
  constexpr Duration kSignalPollInterval = std::chrono::milliseconds(400);
  while (!co_await sync->is_finished.WaitFor(kSignalPollInterval)) {
    if ((co_await mount.workers.RunFunction(std::bind_front(AreAllSyncCallersKilled, device)))
            .value_or(false)) {
      co_return Status();
    }
  }
  SyncResult result = sync->result;
  if (result.status && result.loss_count == 0) {
    co_return Status();
  }
  const SyncCallers callers =
      (co_await mount.workers.RunFunction(std::bind_front(FindSyncCallers, device)))
          .value_or(SyncCallers());
  // The write may be the kernel's periodic writeback, and the next sync repeats a failed commit.
  if (callers.is_complete && callers.live_ids.empty()) {
    result.status = {};
  }
  // Such a kernel records the error in the superblock, and so reports it to each descriptor itself.
  const bool records_errors = strverscmp(GetKernelRelease().c_str(), "6.6") < 0;
  if (callers.live_ids.empty() || records_errors) {
    co_return co_await TakeSyncStatus(mount, result, /*thread_id=*/0);
  }
  Status status;
  for (const pid_t thread_id : callers.live_ids) {
    const Status caller_status = co_await TakeSyncStatus(mount, result, thread_id);
    status = status ? caller_status : status;
  }
  co_return status;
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
