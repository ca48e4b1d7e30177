#include "frontend/fuse/run_node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <filesystem>

#include "base/block_cache.h"
#include "base/leaving_node.h"
#include "device/open_device.h"
#include "frontend/fuse/linux_host.h"
#include "frontend/fuse/lock_registry.h"
#include "frontend/fuse/session.h"
#include "frontend/fuse/workarounds/mount_namespace.h"
#include "frontend/fuse/workarounds/orphaned_pages.h"
#include "protocol/read_superblock.h"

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

Task<> LeaveCluster(Filesystem& filesystem, Status& status, Event& finished) {
  status = co_await filesystem.Unmount();
  finished.Set();
}

Status AttachAndServe(EventLoop& loop, FuseSession& session, const MountOptions& options,
                      const std::function<void()>& report_mounted) {
  RETURN_IF_ERROR(session.Attach(options));
  const Status test_status = loop.Run(session.TestKernel());
  if (test_status) {
    report_mounted();
    // Logged at any level, because `cluster up` waits for this line.
    const auto logger = spdlog::default_logger()->clone(spdlog::default_logger()->name());
    logger->set_level(spdlog::level::info);
    logger->info("mounted {} at {}", options.device_location, options.mount_point);
  } else {
    session.Stop();
  }
  Status stop_status = loop.Run(session.ServeUntilStopped());
  RETURN_IF_ERROR(test_status);
  spdlog::info("unmounted {}", options.mount_point);
  return stop_status;
}

Status ServeAndLeave(EventLoop& loop, Filesystem& filesystem, const MountOptions& options,
                     HelperConnection helper_connection, Duration leave_timeout,
                     const std::function<void()>& report_mounted) {
  FuseSession session(loop, filesystem, helper_connection);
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
  const Status serve_status = AttachAndServe(loop, session, options, report_mounted);
  loop.Spawn(LeaveCluster(filesystem, leave_status, has_left));
  loop.Run(has_left.WaitFor(leave_timeout));
  return serve_status ? leave_status : serve_status;
}

}  // namespace

Status RunNode(MountOptions options, const std::function<void()>& report_mounted) {
  std::signal(SIGPIPE, SIG_IGN);
  ASSIGN_OR_RETURN(options.mount_point, ResolveMountPoint(options.mount_point));
  ASSIGN_OR_RETURN(const HelperConnection helper_connection, HelperProcess::Start());
  RetainMountNamespace();
  thread_block_cache.EnableHugePages();
  ASSIGN_OR_RETURN(const Superblock superblock, FetchSuperblock(options));
  // Joining the cluster voids the keys of this node's previous mounts.
  InvalidateOrphanedPages(
      LockRegistry(superblock.volume_key, options.node_name, "").ListEndedMountDevices());

  const Timing timing = {superblock.lease_period};
  const LinuxHost host;
  EventLoop loop;
  ASSIGN_OR_RETURN(const std::unique_ptr<BlockDevice> device,
                   loop.Run(OpenDevice(loop, {.location = options.device_location,
                                              .initiator_name = options.node_name,
                                              .command_timeout = timing.command_timeout})));
  Filesystem filesystem(
      loop, *device, host, options.node_name, options.io_timeout,
      {.uses_read_leases = options.uses_read_leases, .data_cache_bytes = options.data_cache_bytes});
  const absl::Cleanup destroy_tasks = [&] { loop.DestroyTasks(); };
  RETURN_IF_ERROR(loop.Run(RetryWhileNodeLeaves(loop, [&] { return filesystem.Mount(); })));
  const Duration leave_timeout = std::max<Duration>(
      timing.max_call_time, options.io_timeout.value_or(device->GetFailoverTimeout()));
  return ServeAndLeave(loop, filesystem, options, helper_connection, leave_timeout, report_mounted);
}

}  // namespace diskbound
