// The size of the part of a volume that only root may use.
#pragma once

#include <algorithm>

#include "format/record.h"

namespace diskbound {

// In blocks, for a volume of `capacity` blocks.
inline uint64_t GetRootReserveSize(uint64_t capacity) {
  constexpr uint64_t kGigabyteBlockCount = 1'000'000'000 / kBlockSize;
  // The writes that peers have not reported yet would use up a smaller reserve. Other users must
  // still be able to work on a volume that is 95% full.
  return capacity < kGigabyteBlockCount
             ? 0
             : std::clamp(kGigabyteBlockCount, capacity / 100, capacity / 50);
}

}  // namespace diskbound
