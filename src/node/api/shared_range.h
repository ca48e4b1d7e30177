// Bytes of a read that stay in the node's cache instead of being copied to the destination.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace diskbound {

struct SharedRange {
  // The part of the read's destination that was left unwritten.
  std::span<uint8_t> destination;
  // The `destination.size()` bytes that belong there.
  std::shared_ptr<const uint8_t> source;
};

// Disjoint, in any order.
using SharedRanges = std::vector<SharedRange>;

}  // namespace diskbound
