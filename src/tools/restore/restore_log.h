// The counts and messages of a restore. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>

#include "tools/restore/restore.h"

namespace diskbound {

// Each `path` is as in DirectoryPair.
class RestoreLog {
 public:
  explicit RestoreLog(const RestoreOptions& options) : options_(options) {}

  void CountName(uint64_t RestoreReport::* count);
  std::atomic<uint64_t>& GetWrittenBytes() { return written_bytes_; }
  void ReportNotice(const std::string& path, const std::string& text);
  void ReportFailure(const std::string& path, const Error& error);
  void ReportProgress();

  // Whether a failure has occurred that all further names would share.
  [[nodiscard]] bool HasFatalError() const { return has_fatal_error_; }
  RestoreReport GetReport();

 private:
  [[nodiscard]] std::string GetTargetPath(const std::string& path) const;

  const RestoreOptions& options_;
  std::mutex mutex_;
  RestoreReport report_;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<bool> has_fatal_error_ = false;
};

}  // namespace diskbound
