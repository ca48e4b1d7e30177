#include "frontend/diagnosis/event_log.h"

namespace diskbound {
namespace {

// Keeps both ends, because a message's cause often follows a long path.
std::string ShortenText(const std::string& text, size_t max_size) {
  constexpr std::string_view kEllipsis = "...";
  const size_t end_size = (max_size - kEllipsis.size()) / 2;
  return text.size() <= max_size ? text
                                 : fmt::format("{}{}{}", text.substr(0, end_size), kEllipsis,
                                               text.substr(text.size() - end_size));
}

EventSeverity GetSeverity(spdlog::level::level_enum level) {
  if (level == spdlog::level::info) {
    return EventSeverity::kInfo;
  }
  return level == spdlog::level::warn ? EventSeverity::kWarning : EventSeverity::kError;
}

}  // namespace

EventLog::EventLog(const std::string& release, const std::string& mount_options)
    : report_{.release = ShortenText(release, NodeReport::kMaxReleaseSize),
              .options = ShortenText(mount_options, NodeReport::kMaxOptionsSize)} {
  set_level(spdlog::level::info);
}

void EventLog::sink_it_(const spdlog::details::log_msg& message) {
  NodeEvent event = {.wall_time = Duration(message.time.time_since_epoch()).count(),
                     .severity = GetSeverity(message.level),
                     .message = ShortenText({message.payload.begin(), message.payload.end()},
                                            NodeEvent::kMaxMessageSize)};
  is_report_stored_ = false;
  if (event.severity == EventSeverity::kWarning) {
    ++report_.warning_count;
  } else if (event.severity == EventSeverity::kError) {
    ++report_.error_count;
    report_.last_error = event;
  }
  if (std::ranges::count(pending_events_, event.message, &NodeEvent::message) == 0) {
    pending_events_.push_back(std::move(event));
    LimitPendingEvents();
  }
}

void EventLog::LimitPendingEvents() {
  while (pending_events_.size() > kMaxPendingCount) {
    pending_events_.erase(std::ranges::min_element(pending_events_, {}, &NodeEvent::severity));
  }
}

Task<> EventLog::Flush(Filesystem& filesystem) {
  NodeReport report;
  std::deque<NodeEvent> events;
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(is_report_stored_, true)) {
      co_return;
    }
    report = report_;
    events.swap(pending_events_);
  }
  // A failure is not logged, because that would add an event.
  const Status status = co_await filesystem.RecordEvents(std::move(report), events);
  const std::scoped_lock lock(mutex_);
  is_report_stored_ = is_report_stored_ && status && events.empty();
  pending_events_.insert(pending_events_.begin(), events.begin(), events.end());
  LimitPendingEvents();
}

}  // namespace diskbound
