#include "tools/restore/restore_log.h"

namespace diskbound {

std::string RestoreLog::GetTargetPath(const std::string& path) const {
  return options_.target + path.substr(options_.target.ends_with('/') && !path.empty() ? 1 : 0);
}

void RestoreLog::CountName(uint64_t RestoreReport::* count) {
  const std::scoped_lock lock(mutex_);
  ++(report_.*count);
}

void RestoreLog::ReportNotice(const std::string& path, const std::string& text) {
  const std::scoped_lock lock(mutex_);
  options_.report_notice(GetTargetPath(path), text);
}

void RestoreLog::ReportFailure(const std::string& path, const Error& error) {
  const std::scoped_lock lock(mutex_);
  ++report_.failure_count;
  options_.report_failure(GetTargetPath(path), error.ToString());
  for (const int code : {ENOSPC, EDQUOT, EROFS, ENOTCONN, ECONNABORTED}) {
    if (error.code == code) {
      has_fatal_error_ = true;
    }
  }
}

void RestoreLog::ReportProgress() {
  const RestoreReport report = GetReport();
  const std::scoped_lock lock(mutex_);
  options_.report_progress(report);
}

RestoreReport RestoreLog::GetReport() {
  const std::scoped_lock lock(mutex_);
  report_.written_bytes = written_bytes_;
  report_.has_stopped_early = has_fatal_error_;
  return report_;
}

}  // namespace diskbound
