// Measures how many small commands a LUN executes per second.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound {

// Per second. All are lower bounds: one host's queue may not saturate the LUN, other hosts may be
// using it, and an array may serialize the compare-and-writes of one sector.
struct LunRates {
  // The tiles that can be published, read once and deleted at these rates, without other load.
  [[nodiscard]] double GetTileRate() const;

  double read_rate = 0;
  double caw_rate = 0;
};

// Saturates `device` for half a second, with reads of `sector` and then with compare-and-writes
// that replace it with itself. Returns nothing if a command does not succeed.
Task<std::optional<LunRates>> MeasureRates(Runtime& runtime, BlockDevice& device,
                                           SectorNumber sector);

}  // namespace diskbound
