// The output of lab_load.
#pragma once

#include "bench/lab_load/virtual_lun.h"

namespace diskbound::lab_load {

struct LoadStatistics {
  // From the time at which each tile was due until its rename returned.
  std::vector<Duration> tile_latencies;
  std::vector<Duration> listing_latencies;
  uint64_t scene_written_size = 0;
  uint64_t scene_read_size = 0;
  uint64_t small_file_transfer_size = 0;
};

// Prints one line of NAME=VALUE fields for an interval of `seconds`.
void PrintSummary(const LoadStatistics& load, const LunStatistics& lun, double seconds,
                  uint64_t available_size);
void PrintCommandRates(const LunStatistics& lun, double seconds);

}  // namespace diskbound::lab_load
