#include "node/paths/key_candidates.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Returns the number of row writes for 6,400 misses of one directory, after the initial credit has
// been used.
int CountKeyWrites(Duration queueing_delay) {
  constexpr int kMissCount = 6400;
  KeyCandidates candidates;
  int write_count = 0;
  for (int index = -kMissCount; index < kMissCount; ++index) {
    candidates.RecordMiss({BlockNumber(100), 1}, Instant(), queueing_delay);
    write_count += !candidates.TakeBatch(Instant()).empty() && index >= 0 ? 1 : 0;
  }
  return write_count;
}

TEST(KeyCandidatesTest, WritesLessOftenWhileCompareAndWritesQueue) {
  // Each write resets the candidate, whose fourth miss is the first to show repeated use.
  EXPECT_NEAR(CountKeyWrites(0ms), 1600, 50);
  EXPECT_NEAR(CountKeyWrites(1500us), 1280, 50);
  EXPECT_EQ(CountKeyWrites(1s), 100);
}

}  // namespace
}  // namespace diskbound
