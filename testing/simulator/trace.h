// The log of a simulation: operations and faults at the debug level, commands at the trace level.
#pragma once

#include <spdlog/spdlog.h>

#include "format/superblock.h"
#include "testing/simulator/simulated_lun.h"

namespace diskbound {

// Calls `describe` only if `level` is enabled.
void Trace(const World& world, auto describe,
           spdlog::level::level_enum level = spdlog::level::debug) {
  if (spdlog::should_log(level)) {
    spdlog::log(level, "{:12.6f} {}", std::chrono::duration<double>(world.Now()).count(),
                describe());
  }
}

// Names the sender and the address and, for a compare-and-write, the record.
std::string FormatCommand(const LunCommand& command, const Superblock& superblock);

}  // namespace diskbound
