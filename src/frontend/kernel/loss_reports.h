// Decides which calls of syncfs(2) fail for the writes that a node has lost.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "frontend/linux/worker_pool.h"

namespace diskbound {

// Linux reports a loss once through each descriptor that was opened before its first report. FUSE
// passes no descriptor, so this reports it once to each process that had started by then.
class LossReports {
 public:
  explicit LossReports(WorkerPool& workers) : workers_(workers) {}

  [[nodiscard]] uint64_t GetReportedCount() const { return reported_count_; }
  // Returns whether the call of `thread_id` fails. `initial_count` is GetReportedCount at the
  // call's start, and `loss_count` is Filesystem::GetLossCount at its end.
  Task<bool> TakeReport(pid_t thread_id, uint64_t initial_count, uint64_t loss_count);

 private:
  WorkerPool& workers_;
  uint64_t reported_count_ = 0;
  // When that count was reached, since the boot.
  Duration first_report_time_{};
  BoundedCache<pid_t, uint64_t> counts_by_process_{kThreadHistorySize};
};

}  // namespace diskbound
