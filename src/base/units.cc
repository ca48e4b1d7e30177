#include "base/units.h"

#include <array>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>

namespace diskbound {
namespace {

using UnitTable = std::map<std::string_view, double>;

std::optional<uint64_t> ParseQuantity(std::string_view text, const UnitTable& units) {
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  const auto unit = units.find(std::string_view(end, text.end()));
  if (error != std::errc() || unit == units.end()) {
    return std::nullopt;
  }
  const double value = number * unit->second;
  if (!(value >= 0 && value < 0x1p62)) {
    return std::nullopt;
  }
  return std::llround(value);
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  // "Gb" and "gb" are absent, because they often mean bits.
  static const UnitTable units = {
      {"", 1},         {"B", 1},        {"K", 1e3},      {"M", 1e6},      {"G", 1e9},
      {"T", 1e12},     {"P", 1e15},     {"KB", 1e3},     {"MB", 1e6},     {"GB", 1e9},
      {"TB", 1e12},    {"PB", 1e15},    {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30},
      {"TiB", 0x1p40}, {"PiB", 0x1p50}, {"k", 1e3},      {"m", 1e6},      {"g", 1e9},
      {"t", 1e12},     {"p", 1e15},     {"kB", 1e3},     {"kib", 0x1p10}, {"mib", 0x1p20},
      {"gib", 0x1p30}, {"tib", 0x1p40}, {"pib", 0x1p50}};
  if (const std::optional<uint64_t> bytes = ParseQuantity(text, units)) {
    return *bytes;
  }
  return MakeError(EINVAL, "invalid size '{}': expected a value such as 512, 3.5G or 4KiB", text);
}

Result<Duration> ParseDuration(std::string_view text) {
  static const UnitTable units = {{"ns", 1},     {"us", 1e3},   {"ms", 1e6},
                                  {"s", 1e9},    {"sec", 1e9},  {"m", 60e9},
                                  {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}};
  if (const std::optional<uint64_t> count = text == "0" ? 0 : ParseQuantity(text, units)) {
    return Duration(*count);
  }
  return MakeError(EINVAL, "invalid duration '{}': expected a value such as 200us, 20s or 5m",
                   text);
}

std::string FormatSize(uint64_t bytes) {
  static constexpr std::array kUnits = {"B", "KB", "MB", "GB", "TB", "PB", "EB"};
  auto value = static_cast<double>(bytes);
  size_t index = 0;
  for (; value >= 1000; ++index) {
    value /= 1000;
  }
  return fmt::format("{:.{}f} {}", value, index == 0 ? 0 : 2, kUnits.at(index));
}

}  // namespace diskbound
