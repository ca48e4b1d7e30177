// The clock of the benchmarks, and the formatting of their results.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/runtime.h"

namespace diskbound::bench {

using Json = nlohmann::ordered_json;

Instant GetTime();
void SleepUntil(Instant instant);

// These round to three decimal places, for reports.
double RoundFigure(double value);
double ToSeconds(Duration duration);
double ToMilliseconds(Duration duration);
double ComputeRate(uint64_t count, Duration duration);

// Formats the object `report` as indented lines.
std::string FormatReport(const Json& report);

}  // namespace diskbound::bench
