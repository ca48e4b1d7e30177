#include "base/coverage.h"

#include <unordered_map>

namespace diskbound {
namespace {

thread_local std::unordered_map<const char*, uint64_t> branch_counts;

}  // namespace

void CountBranch(const char* name) { ++branch_counts[name]; }

uint64_t GetBranchCount(std::string_view name) {
  uint64_t sum = 0;
  for (const auto& [counter, count] : branch_counts) {
    sum += counter == name ? count : 0;
  }
  return sum;
}

std::map<std::string, uint64_t> TakeBranchCounts() {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, count] : branch_counts) {
    counts[name] += count;
  }
  branch_counts.clear();
  return counts;
}

}  // namespace diskbound
