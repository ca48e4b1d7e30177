// Counters on rare branches, so that the simulator can report which ones its seeds reach.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace diskbound {

// Adds 1 to this thread's counter `name`.
void CountBranch(const char* name);

uint64_t GetBranchCount(std::string_view name);

// Returns this thread's counters and resets them.
std::map<std::string, uint64_t> TakeBranchCounts();

}  // namespace diskbound
