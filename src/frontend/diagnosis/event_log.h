// Copies a node's log to the LUN, where `diskbound events` reads it on any host.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <deque>
#include <mutex>

#include "node/api/filesystem.h"

namespace diskbound {

// Collects the messages of all threads from the level info on.
class EventLog final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // More would overwrite each other in the ring.
  static constexpr size_t kMaxPendingCount = 16;

  EventLog(const std::string& release, const std::string& mount_options);

  // Stores the pending messages and the report, unless the device has them already.
  Task<> Flush(Filesystem& filesystem);

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
  // When the queue is full, drops the oldest of its least severe events.
  void LimitPendingEvents();

  // `mutex_` guards these.
  NodeReport report_;
  std::deque<NodeEvent> pending_events_;
  bool is_report_stored_ = false;
};

}  // namespace diskbound
