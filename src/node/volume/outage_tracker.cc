#include "node/volume/outage_tracker.h"

#include <algorithm>

namespace diskbound {

void OutageTracker::RecordIssue(Instant now, const Command& command) {
  UpdateOutageTime(now);
  const auto add_command = [&](CommandSet& commands) {
    ++commands.running_count;
    commands.wait_start = commands.wait_start.value_or(now);
  };
  add_command(all_commands_);
  if (command.priority != Priority::kHeartbeat) {
    CommandSet& commands = commands_by_kind_.at(static_cast<size_t>(command.kind));
    // Only a prompt retry continues the wait of a command that has timed out.
    if (commands.running_count == 0 && now - commands.completion_time > threshold_) {
      commands.wait_start.reset();
    }
    add_command(commands);
  }
}

void OutageTracker::RecordCompletion(Instant now, const Command& command, bool is_answered) {
  UpdateOutageTime(now);
  const auto remove_command = [&](CommandSet& commands) {
    --commands.running_count;
    commands.completion_time = now;
    if (is_answered) {
      commands.wait_start = commands.running_count > 0 ? std::optional(now) : std::nullopt;
    }
  };
  remove_command(all_commands_);
  if (command.priority != Priority::kHeartbeat) {
    remove_command(commands_by_kind_.at(static_cast<size_t>(command.kind)));
  }
}

Duration OutageTracker::GetOutageTime(Instant now) const {
  Instant wait_start = all_commands_.wait_start.value_or(now);
  for (const CommandSet& commands : commands_by_kind_) {
    if (commands.running_count > 0) {
      wait_start = std::min(wait_start, commands.wait_start.value_or(now));
    }
  }
  return outage_time_ + std::max(now - std::max(wait_start + threshold_, update_time_), Duration());
}

void OutageTracker::UpdateOutageTime(Instant now) {
  outage_time_ = GetOutageTime(now);
  update_time_ = now;
}

}  // namespace diskbound
