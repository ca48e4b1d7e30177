// Copies files out of a volume without mounting it. It never writes to the device, and needs no
// incarnation, slot, bitmap or volume record, so it works where no node can join.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound {

struct ExtractReport {
  // The names that were created, the root and other directories included.
  uint64_t name_count = 0;
  uint64_t written_bytes = 0;
  uint64_t failure_count = 0;
};

struct ExtractOptions {
  // Must not exist. OutputTree describes its layout.
  std::string output_directory;
  // The files and directory trees to copy, as paths from the root of the volume.
  std::vector<std::string> paths = {"/"};
  // Called for each file whose contents or attributes were not copied, or that may have lost
  // writes.
  std::function<void(const std::string& path, const std::string& reason)> report_failure;
  // Called about once a second, if set.
  std::function<void(const ExtractReport&)> report_progress;
};

// Copies the committed contents, holes, hard links, owners, modes, times and extended attributes.
// The copy is durable when the call returns a report. Fails like CheckVolume, with EEXIST if
// `output_directory` exists, with ENOSPC or EDQUOT if it is full, and with ESTALE if the volume
// changed during the copy.
Task<Result<ExtractReport>> ExtractFiles(Runtime& runtime, BlockDevice& device,
                                         ExtractOptions options);

}  // namespace diskbound
