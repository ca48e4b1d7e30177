// Counts a mount's FUSE requests by opcode, for `diskbound stats`.
#pragma once

#include "node/api/diagnostics.h"

namespace diskbound {

class RequestStatistics {
 public:
  void AddRequest(uint32_t opcode, Duration latency, bool has_failed) {
    KindStatistics& kind = kinds_.at(opcode);
    kind.latencies.Add(latency);
    kind.error_count += has_failed ? 1 : 0;
  }
  // Omits the opcodes that have not occurred.
  [[nodiscard]] std::vector<KindStatistics> ListKinds() const;

 private:
  std::array<KindStatistics, 64> kinds_;
};

}  // namespace diskbound
