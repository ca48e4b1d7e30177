// Sizes and durations with units, as users type and read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// Parses "512", "3.5G" or "4KiB". K, M, G, T and P are powers of 1,000; KiB to PiB of 1,024.
Result<uint64_t> ParseSize(std::string_view text);

// Parses "200us", "1.5s" or "30m". Only 0 may omit the unit.
Result<Duration> ParseDuration(std::string_view text);

// Formats `bytes` in powers of 1,000, for example "3.50 GB".
std::string FormatSize(uint64_t bytes);

}  // namespace diskbound
