// Prepares open-file reports in the background, so that a slow one does not delay a lease renewal.
#pragma once

#include <functional>

#include "node/membership/open_lists.h"

namespace diskbound {

struct NumberedReport {
  // Counts the reports that the incarnation has started.
  uint64_t number = 0;
  OpenFileReport report;
};

class OpenFileReporter {
 public:
  // Protects the files that are open now. Calls do not overlap.
  using ReportFunction = std::function<Task<Result<OpenFileReport>>()>;

  OpenFileReporter(WriteChannel& channel, ReportFunction protect_open_files)
      : channel_(channel),
        protect_open_files_(std::move(protect_open_files)),
        prepared_(channel.GetVolume().GetRuntime()) {}

  // Starts a report unless one is in preparation, and then waits for it, for at most a quarter of a
  // heartbeat interval.
  Task<> RequestReport();
  [[nodiscard]] const NumberedReport& GetLatestReport() const { return latest_; }
  // The number of the next report to start.
  [[nodiscard]] uint64_t GetNextNumber() const { return next_number_; }

 private:
  // Sets `latest_`, unless `protect_open_files_` fails.
  Task<> PrepareReport(uint64_t number);

  WriteChannel& channel_;
  ReportFunction protect_open_files_;
  NumberedReport latest_;
  uint64_t next_number_ = 1;
  bool is_preparing_ = false;
  WaitQueue prepared_;
};

}  // namespace diskbound
