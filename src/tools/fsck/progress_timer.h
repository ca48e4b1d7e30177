// Limits the progress reports of a long command to one a second.
#pragma once

#include "base/runtime.h"

namespace diskbound {

class ProgressTimer {
 public:
  explicit ProgressTimer(Runtime& runtime) : runtime_(runtime), start_time_(runtime.Now()) {}

  // Returns whether a report is due.
  bool RestartIfDue() {
    const Instant now = runtime_.Now();
    const bool is_due = now - start_time_ >= std::chrono::seconds(1);
    if (is_due) {
      start_time_ = now;
    }
    return is_due;
  }

 private:
  Runtime& runtime_;
  Instant start_time_;
};

}  // namespace diskbound
