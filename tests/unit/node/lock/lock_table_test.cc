#include "node/lock/lock_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace diskbound {
namespace {

constexpr size_t kOwnerCount = 3;
constexpr size_t kByteCount = 12;

using ByteModes = std::array<LockMode, kByteCount>;

// The mode of each byte for each owner.
struct Model {
  [[nodiscard]] bool HasConflict(const FileLock& request) const {
    for (size_t owner = 0; owner < kOwnerCount; ++owner) {
      for (size_t byte = request.range.first_offset; byte <= request.range.last_offset; ++byte) {
        const auto [weaker, stronger] = std::minmax(modes[owner][byte], request.range.mode);
        if (owner != request.owner && weaker != LockMode::kUnlocked &&
            stronger == LockMode::kExclusive) {
          return true;
        }
      }
    }
    return false;
  }

  [[nodiscard]] std::vector<LockRange> Summarize() const {
    std::vector<LockRange> ranges;
    LockMode previous_mode = LockMode::kUnlocked;
    for (size_t byte = 0; byte < kByteCount; ++byte) {
      const LockMode mode = std::max({modes[0][byte], modes[1][byte], modes[2][byte]});
      if (mode != LockMode::kUnlocked) {
        if (mode != previous_mode) {
          ranges.push_back({.mode = mode, .first_offset = byte});
        }
        ranges.back().last_offset = byte;
      }
      previous_mode = mode;
    }
    std::ranges::sort(ranges);
    return ranges;
  }

  std::array<ByteModes, kOwnerCount> modes{};
};

TEST(LockTableTest, MatchesAByteByByteModel) {
  std::mt19937 random(1);
  LockTable table;
  Model model;
  for (int step = 0; step < 20000; ++step) {
    const auto [first, last] = std::minmax({random() % kByteCount, random() % kByteCount});
    const FileLock request{
        .range = {LockKind::kFcntl, static_cast<LockMode>(random() % 3), first, last},
        .owner = random() % kOwnerCount,
        .handle = 1 + random() % 2};
    ASSERT_EQ(table.FindConflict(request).has_value(), model.HasConflict(request)) << step;
    if (!model.HasConflict(request)) {
      table.Apply(request);
      std::fill_n(&model.modes[request.owner][first], last - first + 1, request.range.mode);
    }
    ASSERT_EQ(table.Summarize(), model.Summarize()) << step;
  }
}

// The kernel can reuse the owner id of a closed description before the daemon hears of the close.
TEST(LockTableTest, RemovingAHandleKeepsTheOwnersLaterLocks) {
  LockTable table;
  const LockRange later_range{LockKind::kFcntl, LockMode::kExclusive, 5, 20};
  table.Apply({.range = {LockKind::kFcntl, LockMode::kExclusive, 0, 9}, .owner = 7, .handle = 1});
  table.Apply({.range = later_range, .owner = 7, .handle = 2});
  table.RemoveHandle(1);
  EXPECT_EQ(table.Summarize(), std::vector{later_range});
}

TEST(LockWeakeningTest, DowngradesTheOwnersRangesAndAddsNone) {
  using enum LockMode;
  LockTable table;
  table.Apply({.range = {LockKind::kFcntl, kExclusive, 0, 9}, .owner = 1});
  table.ApplyWeakening({.range = {LockKind::kFcntl, kShared, 5, 19}, .owner = 1});
  table.ApplyWeakening({.range = {LockKind::kFcntl, kExclusive, 0, 19}, .owner = 1});
  table.ApplyWeakening({.owner = 2});
  const std::vector<LockRange> expected = {{LockKind::kFcntl, kShared, 5, 9},
                                           {LockKind::kFcntl, kExclusive, 0, 4}};
  EXPECT_EQ(table.Summarize(), expected);
}

}  // namespace
}  // namespace diskbound
