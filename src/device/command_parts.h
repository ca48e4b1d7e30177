// Division of a read or a write into smaller commands.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "device/block_device.h"

namespace diskbound {

// Runs `execute` concurrently on the parts of `command`, each of at most `part_size` bytes. Returns
// a status whose guarantees hold for the whole command.
Task<IoStatus> ExecuteInParts(Command command, size_t part_size,
                              absl::FunctionRef<Task<IoStatus>(Command)> execute);

enum class BisectionOrder : uint8_t {
  // Ascending, with no read after an error.
  kSequential,
  // One round trip per level.
  kConcurrent,
};

using ReadFunction = absl::FunctionRef<Task<Status>(SectorNumber, std::span<uint8_t>)>;

// Fills `destination` from `first_sector` on, and halves each range for which `read` fails with
// kMediumError. Returns the unreadable sectors in ascending order, and fills them with zeros. One
// unreadable sector among n costs 2 log n reads.
Task<Result<std::vector<SectorNumber>>> ReadWithBisection(SectorNumber first_sector,
                                                          std::span<uint8_t> destination,
                                                          BisectionOrder order, ReadFunction read);

}  // namespace diskbound
