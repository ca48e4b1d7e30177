// Measures for how long the device has not answered this node.
#pragma once

#include <array>
#include <optional>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound {

// An outage begins when all commands, or all of one kind, have had no answer for `threshold`, and
// ends with their next answer. A pause of the process with a command in flight counts as one too.
class OutageTracker {
 public:
  explicit OutageTracker(Duration threshold) : threshold_(threshold) {}

  void RecordIssue(Instant now, const Command& command);
  void RecordCompletion(Instant now, const Command& command, bool is_answered);
  // The total duration of all outages up to `now`.
  [[nodiscard]] Duration GetOutageTime(Instant now) const;

 private:
  struct CommandSet {
    size_t running_count = 0;
    // Since when the node has been waiting for an answer to any of these commands.
    std::optional<Instant> wait_start;
    Instant completion_time{};
  };

  // Adds the outage since `update_time_` to `outage_time_`.
  void UpdateOutageTime(Instant now);

  Duration threshold_;
  CommandSet all_commands_;
  // By Command::Kind. Heartbeats are excluded, because no call waits for a late one.
  std::array<CommandSet, 3> commands_by_kind_;
  Instant update_time_{};
  Duration outage_time_{};
};

}  // namespace diskbound
