// A node's request for faster heartbeats on all nodes, which shortens grace periods.
#pragma once

#include "node/membership/failure_detector.h"

namespace diskbound {

class SpacePressure {
 public:
  // The largest factor by which pressure multiplies the heartbeat rate.
  static constexpr int kHeartbeatRateFactor = 10;

  SpacePressure(const Volume& volume, const FailureDetector& detector)
      : volume_(volume), detector_(detector) {}

  // Sets Slot::needs_space in this node's heartbeats of the next kSignalIntervalCount intervals.
  void Signal();
  [[nodiscard]] bool IsSignaledLocally() const { return volume_.GetRuntime().Now() < end_time_; }
  [[nodiscard]] bool IsSignaledByAnyNode() const;
  // Like Signal, and also sets Slot::needs_space_urgently.
  void SignalUrgently();
  [[nodiscard]] bool IsUrgentLocally() const {
    return volume_.GetRuntime().Now() < urgency_end_time_;
  }
  [[nodiscard]] bool IsUrgentOnAnyNode() const;
  // Whether pressure calls for a heartbeat `step_count` / kHeartbeatRateFactor intervals after the
  // previous one. Unless it is urgent, large clusters heartbeat less often.
  [[nodiscard]] bool IsHeartbeatDue(size_t step_count) const;

 private:
  const Volume& volume_;
  const FailureDetector& detector_;
  Instant end_time_{};
  Instant urgency_end_time_{};
};

}  // namespace diskbound
