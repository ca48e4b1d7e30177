#include "frontend/kernel/loss_reports.h"

#include <sys/syscall.h>

#include <ctime>

#include "frontend/callers/system_call.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {

Task<bool> LossReports::TakeReport(pid_t thread_id, uint64_t initial_count, uint64_t loss_count) {
  // sync(2) discards the error.
  if (loss_count == 0 || (co_await ReadSystemCall(workers_, thread_id)).number == SYS_sync) {
    co_return false;
  }
  bool is_reported = loss_count != initial_count;
  const auto read_start = [thread_id] { return ReadProcessStart(thread_id); };
  if (const auto start = co_await workers_.RunFunction(read_start);
      start && start->process_id != 0) {
    const uint64_t* const count = counts_by_process_.Find(start->process_id);
    is_reported |= start->time <= first_report_time_ && (count == nullptr || *count < loss_count);
    counts_by_process_.Insert(start->process_id, loss_count);
  }
  if (timespec now{}; loss_count > reported_count_ && clock_gettime(CLOCK_BOOTTIME, &now) == 0) {
    reported_count_ = loss_count;
    first_report_time_ = std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
  }
  co_return is_reported;
}

}  // namespace diskbound
