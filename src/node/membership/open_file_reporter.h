// Prepares open-file reports in the background, so that a slow one does not delay a lease renewal.
#pragma once

#include <functional>

#include "node/membership/open_lists.h"

namespace diskbound {

class OpenFileReporter {
 public:
  // Protects the files that are open now. Calls do not overlap.
  using ReportFunction = std::function<Task<Result<OpenFileReport>>()>;

  OpenFileReporter(WriteChannel& channel, ReportFunction protect_open_files)
      : channel_(channel),
        protect_open_files_(std::move(protect_open_files)),
        prepared_(channel.GetVolume().GetRuntime()) {}

  // Unless a report is ready or in preparation, starts one and waits for it, for at most a quarter
  // of a heartbeat interval.
  Task<> RequestReport();
  // The report that is ready and not yet on the device.
  [[nodiscard]] const std::optional<OpenFileReport>& GetReport() const { return report_; }
  // Called when the report is on the device. Only then does the next one start.
  void AcknowledgeReport();

 private:
  // Sets `report_`, unless `protect_open_files_` fails.
  Task<> PrepareReport();

  WriteChannel& channel_;
  ReportFunction protect_open_files_;
  std::optional<OpenFileReport> report_;
  bool is_preparing_ = false;
  WaitQueue prepared_;
};

}  // namespace diskbound
