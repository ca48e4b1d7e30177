#include "frontend/linux/run_node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <filesystem>

#include "base/block_cache.h"
#include "base/descriptor_table.h"
#include "base/leaving_node.h"
#include "device/open_device.h"
#include "frontend/fuse/session.h"
#include "frontend/linux/host_check.h"
#include "frontend/linux/linux_host.h"
#include "frontend/linux/mount_namespace.h"
#include "frontend/linux/orphaned_pages.h"
#include "frontend/linux/perf_call_counters.h"
#include "frontend/locks/lock_registry.h"
#include "node/api/free_slot.h"
#include "protocol/read_superblock.h"
#include "protocol/snapshot_device.h"

namespace diskbound {
namespace {

Result<std::string> ResolveMountPoint(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::canonical(path, error);
  if (!error && std::filesystem::is_directory(resolved, error)) {
    return resolved.string();
  }
  if (error.value() == ENOTCONN) {
    return MakeError(ENOTCONN, "mount point {} holds a mount whose process has ended; umount it",
                     path);
  }
  const int code = error ? error.value() : ENOTDIR;
  return MakeError(code, "mount point {}: {}", path, std::generic_category().message(code));
}

// Uses a connection of its own, because the lease period sets an option of the node's connection.
Result<Superblock> FetchSuperblock(const MountOptions& options) {
  EventLoop loop;
  ASSIGN_OR_RETURN(const std::unique_ptr<BlockDevice> device,
                   loop.Run(OpenDevice(loop, {.location = options.device_location,
                                              .initiator_name = options.node_name})));
  Result<Superblock> superblock = loop.Run(ReadSuperblock(loop, *device));
  loop.DestroyTasks();
  return superblock;
}

Status RequireSupportedHost(const MountOptions& options) {
  std::vector<std::string> failures;
  for (const ProbeCheck& check :
       CheckHost(IsHostCheckEnforced(options.device_location, options.allows_unsupported_host))) {
    if (check.severity == ProbeCheck::Severity::kFailed) {
      failures.push_back(fmt::format("{}: {}", check.name, check.detail));
    } else if (check.severity != ProbeCheck::Severity::kPassed) {
      spdlog::warn("{}: {}", check.name, check.detail);
    }
  }
  if (!failures.empty()) {
    return MakeError(ENOTSUP,
                     "this host is unsupported (-o allow_unsupported_host overrides that)\n{}",
                     fmt::join(failures, "\n"));
  }
  return {};
}

CallCounterState GetRequestedCounterState(const MountOptions& options) {
  return options.uses_call_counters ? CallCounterState::kOn : CallCounterState::kDisabled;
}

bool IsReadOnly(const MountOptions& options) {
  bool is_read_only = false;
  for (const std::string& option : options.kernel_options) {
    is_read_only = option == "ro" || (is_read_only && option != "rw");
  }
  return is_read_only;
}

// For the lines that `cluster up` and `cluster down` look for.
void LogAtAnyLevel(const std::string& message) {
  const auto logger = spdlog::default_logger()->clone(spdlog::default_logger()->name());
  logger->set_level(spdlog::level::info);
  logger->info("{}", message);
}

// Flushes `event_log` once per heartbeat interval, and once more when `stop_requested` is set.
struct EventLogFlusher {
  Task<> Run(Filesystem& filesystem) {
    for (bool is_last = false; !is_last;) {
      is_last = stop_requested.IsSet();
      co_await event_log.Flush(filesystem);
      co_await stop_requested.WaitFor(filesystem.GetSuperblock().GetHeartbeatInterval());
    }
    stopped.Set();
  }

  EventLog& event_log;
  Event stop_requested;
  Event stopped;
};

Task<> LeaveCluster(Filesystem& filesystem, EventLogFlusher& flusher, Status& status,
                    Event& finished) {
  flusher.stop_requested.Set();
  co_await flusher.stopped.WaitFor(filesystem.GetSuperblock().GetHeartbeatInterval());
  status = co_await filesystem.Unmount();
  finished.Set();
}

Task<> FailRequestsAfterChange(SnapshotDevice& snapshot, FuseSession& session) {
  co_await snapshot.WaitForChange();
  // The node would log each failed command as damage.
  spdlog::set_level(spdlog::level::off);
  session.FailRequests();
}

Status AttachAndServe(EventLoop& loop, FuseSession& session, const MountOptions& options,
                      const CallCounterSource& call_counters,
                      const std::function<void()>& report_mounted) {
  RETURN_IF_ERROR(session.Attach(options, call_counters));
  const Status test_status = loop.Run(session.TestKernel());
  if (test_status) {
    report_mounted();
    LogAtAnyLevel(fmt::format("mounted {} at {}", options.device_location, options.mount_point));
  } else {
    session.Stop();
  }
  Status stop_status = loop.Run(session.ServeUntilStopped());
  RETURN_IF_ERROR(test_status);
  spdlog::info("unmounted {}", options.mount_point);
  return stop_status;
}

// `snapshot` is null unless the node runs on it.
Status ServeAndLeave(EventLoop& loop, Filesystem& filesystem, const MountOptions& options,
                     const CallCounterSource& call_counters, HelperConnection helper_connection,
                     Duration leave_timeout, SnapshotDevice* snapshot, EventLog& event_log,
                     const std::function<void()>& report_mounted) {
  FuseSession session(loop, filesystem, helper_connection);
  if (snapshot != nullptr) {
    session.RefuseChanges();
    loop.Spawn(FailRequestsAfterChange(*snapshot, session));
  }
  EventLogFlusher flusher = {event_log, Event(loop), Event(loop)};
  Event has_left(loop);
  Status leave_status =
      MakeError(ETIMEDOUT, "cannot leave the cluster within io_timeout: {} does not answer",
                options.device_location);
  const absl::Cleanup destroy_tasks = [&] { loop.DestroyTasks(); };

  asio::signal_set signals(loop.GetContext(), SIGTERM, SIGINT, SIGHUP);
  signals.async_wait([&](const asio::error_code& error, int /*signal*/) {
    if (!error) {
      session.StopAfterWriteback();
    }
  });
  loop.Spawn(flusher.Run(filesystem));
  Status serve_status = AttachAndServe(loop, session, options, call_counters, report_mounted);
  if (snapshot != nullptr && snapshot->HasChanged()) {
    return serve_status;
  }
  loop.Spawn(LeaveCluster(filesystem, flusher, leave_status, has_left));
  loop.Run(has_left.WaitFor(leave_timeout));
  return serve_status ? leave_status : serve_status;
}

Status JoinAndServe(MountOptions options, EventLog& event_log,
                    const std::function<void()>& report_mounted) {
  std::signal(SIGPIPE, SIG_IGN);
  ASSIGN_OR_RETURN(options.mount_point, ResolveMountPoint(options.mount_point));
  FindOwnReaper();
  ASSIGN_OR_RETURN(const HelperConnection helper_connection, HelperProcess::Start());
  RetainMountNamespace();
  thread_block_cache.EnableHugePages();
  ASSIGN_OR_RETURN(const Superblock superblock, FetchSuperblock(options));
  RETURN_IF_ERROR(RequireSupportedHost(options));
  // Joining the cluster voids the keys of this node's previous mounts.
  InvalidateOrphanedPages(
      LockRegistry(superblock.volume_key, options.node_name).ListEndedMountDevices(),
      LogTerminatedMapper);

  // A calling thread takes up to five descriptors.
  PrepareDescriptorTable();
  const PerfCallCounters call_counters(GetRequestedCounterState(options));
  if (call_counters.GetState() != CallCounterState::kOn) {
    spdlog::info("{}: {}", kNoCallCountersText, DescribeCallCounterState(call_counters.GetState()));
  }

  const Timing timing = {superblock.lease_period};
  const LinuxHost host;
  EventLoop loop;
  ASSIGN_OR_RETURN(const std::unique_ptr<BlockDevice> device,
                   loop.Run(OpenDevice(loop, {.location = options.device_location,
                                              .initiator_name = options.node_name,
                                              .command_timeout = timing.command_timeout})));
  options.lun_id = device->GetLunId();
  const bool is_snapshot = IsReadOnly(options) && loop.Run(IsWriteProtected(loop, *device));
  SnapshotDevice snapshot(loop, *device, superblock);
  Filesystem filesystem(loop, is_snapshot ? snapshot : *device, host, options.node_name,
                        options.io_timeout,
                        {.uses_read_leases = options.uses_read_leases,
                         .data_cache_bytes = options.data_cache_bytes,
                         .call_counter_state = call_counters.GetState(),
                         .is_write_protected = is_snapshot});
  const absl::Cleanup destroy_tasks = [&] { loop.DestroyTasks(); };
  if (is_snapshot) {
    spdlog::info("{} is write-protected, so this node joins only in memory",
                 options.device_location);
    RETURN_IF_ERROR(loop.Run(snapshot.StartWatching()));
    RETURN_IF_ERROR(loop.Run(EnsureFreeSlot(loop, snapshot, superblock)));
  }
  RETURN_IF_ERROR(loop.Run(RetryWhileNodeLeaves(loop, [&] { return filesystem.Mount(); })));
  const Duration leave_timeout = std::max<Duration>(
      timing.max_call_time, options.io_timeout.value_or(device->GetFailoverTimeout()));
  return ServeAndLeave(loop, filesystem, options, call_counters, helper_connection, leave_timeout,
                       is_snapshot ? &snapshot : nullptr, event_log, report_mounted);
}

}  // namespace

Status RunNode(MountOptions options, EventLog& event_log,
               const std::function<void()>& report_mounted) {
  RETURN_IF_ERROR(JoinAndServe(std::move(options), event_log, report_mounted));
  LogAtAnyLevel("the node has stopped cleanly");
  return {};
}

}  // namespace diskbound
