#include "device/stall_detector.h"

#include <algorithm>
#include <set>

namespace diskbound {

StallDetector::TrackedCommand::TrackedCommand(StallDetector& detector, const Command& command)
    : detector_(detector),
      key_(command.kind, command.kind == Command::Kind::kWrite ? SectorNumber() : command.sector) {
  detector_.commands_.push_back(*this);
}

void StallDetector::TrackedCommand::RecordCompletion(IoStatus status, Instant now) {
  if (status == IoStatus::kUnknown) {
    detector_.timeouts_.try_emplace(key_, Timeout{send_time_, now})
        .first->second.last_completion_time = now;
  } else {
    detector_.timeouts_.erase(key_);
  }
}

std::optional<Instant> StallDetector::FindStallStart(Instant now, Duration max_retry_delay) {
  Instant start = Instant::max();
  std::set<RetryKey> repeated_keys;
  for (const TrackedCommand& command : commands_) {
    start = std::min(start, command.send_time_);
    if (timeouts_.contains(command.key_)) {
      repeated_keys.insert(command.key_);
    }
  }
  std::erase_if(timeouts_, [&](const auto& entry) {
    return !repeated_keys.contains(entry.first) &&
           now - entry.second.last_completion_time > max_retry_delay;
  });
  for (const auto& [key, timeout] : timeouts_) {
    start = std::min(start, timeout.first_send_time);
  }
  return start == Instant::max() ? std::nullopt : std::optional(start);
}

}  // namespace diskbound
