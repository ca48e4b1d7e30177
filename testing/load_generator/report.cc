#include "testing/load_generator/report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"

namespace diskbound::bench {
namespace {

constexpr size_t kMaxInlineWidth = 80;

std::string FormatValue(std::string_view key, const Json& value) {
  if (value.is_object()) {
    std::vector<std::string> fields;
    for (const auto& field : value.items()) {
      fields.push_back(fmt::format("{} {}", field.key(), FormatValue(field.key(), field.value())));
    }
    return fmt::format("{}", fmt::join(fields, ", "));
  }
  if (value.is_number() && key.find("bytes") != std::string_view::npos) {
    return FormatSize(value.get<uint64_t>());
  }
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void AppendObject(const Json& object, const std::string& indentation, std::string& text) {
  for (const auto& field : object.items()) {
    const Json& value = field.value();
    if (value.is_structured() && value.empty()) {
      continue;
    }
    text += indentation + field.key() + ":";
    const std::string line = FormatValue(field.key(), value);
    if (value.is_array()) {
      text += "\n";
      for (const Json& element : value) {
        text += indentation + "  - " + FormatValue("", element) + "\n";
      }
    } else if (value.is_object() &&
               (line.size() > kMaxInlineWidth ||
                std::any_of(value.begin(), value.end(), std::mem_fn(&Json::is_structured)))) {
      text += "\n";
      AppendObject(value, indentation + "  ", text);
    } else {
      text += " " + line + "\n";
    }
  }
}

}  // namespace

Instant GetTime() { return std::chrono::steady_clock::now().time_since_epoch(); }

void SleepUntil(Instant instant) {
  std::this_thread::sleep_until(std::chrono::steady_clock::time_point(instant));
}

double RoundFigure(double value) { return std::round(value * 1000) / 1000; }

double ToSeconds(Duration duration) { return RoundFigure(duration.count() / 1e9); }

double ToMilliseconds(Duration duration) { return RoundFigure(duration.count() / 1e6); }

double ComputeRate(uint64_t count, Duration duration) {
  return duration.count() > 0 ? RoundFigure(count * 1e9 / duration.count()) : 0;
}

std::string FormatReport(const Json& report) {
  std::string text;
  AppendObject(report, "", text);
  return text;
}

}  // namespace diskbound::bench
