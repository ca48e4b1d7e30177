// The rate limit of a node's damage reports.
#pragma once

#include <spdlog/sinks/dist_sink.h>

#include <string>

#include "base/bounded_cache.h"
#include "base/limits.h"

namespace diskbound {

// A program that retries a damaged read causes the same messages in several layers each time, so
// the limit is applied to the log's output. A message that names a damaged sector passes the first
// time, and then at most once per kInterval, with the number of copies that were dropped. Every
// other message passes.
class DamageLogFilter final : public spdlog::sinks::dist_sink_mt {
 public:
  static constexpr std::chrono::minutes kInterval{1};

  explicit DamageLogFilter(spdlog::sink_ptr destination) { add_sink(std::move(destination)); }

 private:
  struct History {
    spdlog::log_clock::time_point last_output_time;
    uint64_t dropped_count = 0;
  };

  void sink_it_(const spdlog::details::log_msg& message) override;

  BoundedCache<std::string, History> histories_{kDamageMessageCacheSize};
};

}  // namespace diskbound
