// Counts durations in buckets whose limits are powers of two microseconds.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/runtime.h"

namespace diskbound {

struct LatencyHistogram {
  void Visit(auto& archive) {
    archive(total_nanoseconds);
    for (uint64_t& count : bucket_counts) {
      archive(count);
    }
  }

  void Add(Duration duration) {
    const uint64_t nanoseconds = duration.count();
    total_nanoseconds += nanoseconds;
    ++bucket_counts[std::min<size_t>(std::bit_width(nanoseconds / 1000), bucket_counts.size() - 1)];
  }
  // `earlier` is an earlier value of this histogram.
  void Subtract(const LatencyHistogram& earlier) {
    total_nanoseconds -= earlier.total_nanoseconds;
    std::ranges::transform(bucket_counts, earlier.bucket_counts, bucket_counts.begin(),
                           std::minus());
  }

  [[nodiscard]] uint64_t GetCount() const {
    return std::reduce(bucket_counts.begin(), bucket_counts.end());
  }
  // Returns the lowest bucket limit that `percent` of the durations are below.
  [[nodiscard]] Duration GetPercentileLimit(uint64_t percent) const {
    const uint64_t rank = (GetCount() * percent + 99) / 100;
    size_t index = 0;
    for (uint64_t count = bucket_counts[0]; count < rank;) {
      count += bucket_counts[++index];
    }
    return std::chrono::microseconds(uint64_t{1} << index);
  }

  uint64_t total_nanoseconds = 0;
  // The last limit is six days.
  std::array<uint64_t, 40> bucket_counts{};
};

}  // namespace diskbound
