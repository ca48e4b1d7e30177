#include "node/volume/damage_log_filter.h"

#include "node/volume/damage.h"

namespace diskbound {

void DamageLogFilter::sink_it_(const spdlog::details::log_msg& message) {
  std::string text(message.payload.begin(), message.payload.end());
  if (text.find(kDamagePrefix) != std::string::npos) {
    History* const history = histories_.Find(text);
    // The log's clock can step back.
    if (history && std::chrono::abs(message.time - history->last_output_time) < kInterval) {
      ++history->dropped_count;
      return;
    }
    const uint64_t dropped_count = history ? history->dropped_count : 0;
    histories_.Insert(text, {.last_output_time = message.time});
    if (dropped_count > 0) {
      text += fmt::format(" ({} identical messages were dropped)", dropped_count);
    }
  }
  spdlog::details::log_msg output = message;
  output.payload = text;
  dist_sink::sink_it_(output);
}

}  // namespace diskbound
