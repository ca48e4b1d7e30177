// Runs many seeds in child processes, so that a crash or a hang is reported with its seed.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// The sanitizers make a seed 10 to 30 times slower (journal/ci-schedule.md).
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr int kSeedTimeoutFactor = 10;
#else
constexpr int kSeedTimeoutFactor = 1;
#endif

struct SeedRange {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  // CPU time after which a seed counts as hung.
  std::chrono::seconds seed_timeout{120 * kSeedTimeoutFactor};
};

struct SeedReport {
  uint64_t passed_count = 0;
  std::map<uint64_t, std::string> failures;
  // The sum of the passed seeds' digests.
  uint64_t digest = 0;
  std::map<std::string, uint64_t> branch_counts;
};

using SeedFunction = std::function<Result<uint64_t>(uint64_t seed)>;
using FailureCallback = std::function<void(uint64_t seed, const std::string& description)>;

// The calling process must have only one thread.
Result<SeedReport> RunSeeds(const SeedRange& range, const SeedFunction& run_seed,
                            const FailureCallback& on_failure);

}  // namespace diskbound
