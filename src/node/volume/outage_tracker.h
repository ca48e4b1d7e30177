// Measures for how long the device has not answered this node.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"

namespace diskbound {

// An outage begins when commands have had no answer for `threshold`, and ends with the next answer.
// A pause of the process with a command in flight counts as one too.
class OutageTracker {
 public:
  explicit OutageTracker(Duration threshold) : threshold_(threshold) {}

  void RecordIssue(Instant now) {
    ++command_count_;
    wait_start_ = wait_start_.value_or(now);
  }

  void RecordCompletion(Instant now, bool is_answered) {
    --command_count_;
    if (is_answered) {
      ended_outage_time_ = GetOutageTime(now);
      wait_start_ = command_count_ > 0 ? std::optional(now) : std::nullopt;
    }
  }

  // The total duration of all outages up to `now`.
  [[nodiscard]] Duration GetOutageTime(Instant now) const {
    return ended_outage_time_ + std::max(now - wait_start_.value_or(now) - threshold_, Duration());
  }

 private:
  Duration threshold_;
  size_t command_count_ = 0;
  // Since when the node has been waiting for any answer.
  std::optional<Instant> wait_start_;
  Duration ended_outage_time_{};
};

}  // namespace diskbound
