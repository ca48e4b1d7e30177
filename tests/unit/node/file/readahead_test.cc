#include "node/file/readahead.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using Range = Readahead::Range;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kFileSize = 100 * kMebibyte;

TEST(ReadaheadTest, StaysOneMaximalRequestAheadAndEndsWithTheFile) {
  Readahead readahead;
  constexpr uint64_t kShortFileSize = 2 * kMebibyte + 1;
  EXPECT_EQ(readahead.RecordRead(0, kMebibyte, kShortFileSize), Range(kMebibyte, 2 * kMebibyte));
  EXPECT_EQ(readahead.RecordRead(kMebibyte, kMebibyte, kShortFileSize),
            Range(2 * kMebibyte, kShortFileSize));
  EXPECT_EQ(readahead.RecordRead(2 * kMebibyte, 1, kShortFileSize), std::nullopt);
}

TEST(ReadaheadTest, SmallReadsPrefetchEachByteOnceInFewSteps) {
  Readahead readahead;
  uint64_t prefetch_end = 4096;
  int step_count = 0;
  for (uint64_t offset = 0; offset < 4 * kMebibyte; offset += 4096) {
    if (const std::optional<Range> range = readahead.RecordRead(offset, 4096, kFileSize)) {
      EXPECT_EQ(range->begin, prefetch_end);
      prefetch_end = range->end;
      ++step_count;
    }
    EXPECT_GT(prefetch_end, offset + 4096);
  }
  EXPECT_LT(step_count, 40);
}

TEST(ReadaheadTest, SeekResetsTheDistance) {
  Readahead readahead;
  ASSERT_TRUE(readahead.RecordRead(0, kMebibyte, kFileSize));
  EXPECT_EQ(readahead.RecordRead(1000, 100, kFileSize), std::nullopt);
  EXPECT_EQ(readahead.RecordRead(1100, 100, kFileSize), Range(1200, 2000));
}

}  // namespace
}  // namespace diskbound
