#include "node/membership/open_file_reporter.h"

#include <spdlog/spdlog.h>

namespace diskbound {

Task<> OpenFileReporter::RequestReport() {
  if (!std::exchange(is_preparing_, true)) {
    channel_.GetTasks().Spawn(PrepareReport(next_number_++));
  }
  co_await prepared_.WaitFor(channel_.GetVolume().GetTiming().max_report_delay);
}

Task<> OpenFileReporter::PrepareReport(uint64_t number) {
  CHECK(is_preparing_);
  if (Result<OpenFileReport> report = co_await protect_open_files_()) {
    latest_ = {number, std::move(*report)};
  } else if (!channel_.IsRevoked()) {
    spdlog::warn("cannot report the open files: {}", report.error().ToString());
  }
  is_preparing_ = false;
  prepared_.NotifyAll();
}

}  // namespace diskbound
