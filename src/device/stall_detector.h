// Finds the command that the device has left unanswered for the longest time.
#pragma once

#include <map>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound {

// A command that has completed with kUnknown counts as unanswered while it is being repeated: until
// the device answers a command of the same kind for the same sector. For a plain write any sector
// counts, because its repetition goes to other blocks.
class StallDetector {
 private:
  using RetryKey = std::pair<Command::Kind, SectorNumber>;

 public:
  // Exists from the submission of a command to its completion.
  class TrackedCommand : public internal::ListHook {
   public:
    TrackedCommand(StallDetector& detector, const Command& command);

    // The time in this node's queues before this call is no stall of the device.
    void RecordSend(Instant now) { send_time_ = now; }
    void RecordCompletion(IoStatus status, Instant now);

   private:
    friend StallDetector;

    StallDetector& detector_;
    const RetryKey key_;
    Instant send_time_ = Instant::max();
  };

  // Returns when the oldest unanswered command was first sent. Forgets each command that has had no
  // repetition for `max_retry_delay` after its timeout.
  std::optional<Instant> FindStallStart(Instant now, Duration max_retry_delay);

 private:
  struct Timeout {
    Instant first_send_time;
    Instant last_completion_time;
  };

  internal::List<TrackedCommand> commands_;
  std::map<RetryKey, Timeout> timeouts_;
};

}  // namespace diskbound
