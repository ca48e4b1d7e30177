#include "base/coverage.h"

#include <unordered_map>

namespace diskbound {
namespace {

thread_local std::unordered_map<const char*, uint64_t> branch_counts;

}  // namespace

void CountBranch(const char* name) { ++branch_counts[name]; }

std::map<std::string, uint64_t> TakeBranchCounts() {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, count] : branch_counts) {
    counts[name] += count;
  }
  branch_counts.clear();
  return counts;
}

}  // namespace diskbound
