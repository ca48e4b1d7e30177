// Answers the node's questions about the kernel's cached entries from /proc.
#pragma once

#include "frontend/fuse/worker_pool.h"
#include "node/api/path_walk.h"

namespace diskbound {

class LinuxPathHooks final : public PathHooks {
 public:
  // `mount_device` is as FindMountDevice returns it, and may be set later.
  LinuxPathHooks(WorkerPool& workers, const std::optional<std::string>& mount_device);

  [[nodiscard]] Instant GetTime() const override;
  [[nodiscard]] Duration GetTickDuration() const override { return tick_duration_; }
  Task<bool> HasProcessedReply(pid_t thread_id, std::optional<uint64_t>& user_time) override;
  Task<bool> MayHaveWalked(pid_t thread_id, std::set<std::string> names, Instant time) override;

 private:
  WorkerPool& workers_;
  const std::optional<std::string>& mount_device_;
  Duration tick_duration_{};
};

}  // namespace diskbound
