// The result of one test of a LUN's fitness.
#pragma once

#include <cstdint>
#include <string>

namespace diskbound {

struct ProbeCheck {
  // In ascending order.
  enum class Severity : uint8_t {
    kPassed,
    kWarning,     // The LUN is usable, with the limitation that `detail` states.
    kUnverified,  // The test could not run.
    kFailed,
  };

  std::string name;
  Severity severity = Severity::kPassed;
  std::string detail;
};

}  // namespace diskbound
