// The meaning of the entries of /proc/PID/pagemap.
#include "frontend/callers/caller_memory.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

TEST(CallerMemoryTest, MigratingPageIsNotAbsent) {
  EXPECT_FALSE(IsAbsentPage(0x600000000460105c));
  EXPECT_FALSE(IsAbsentPage(kPagePresentBit | kFilePageBit));
  EXPECT_TRUE(IsAbsentPage(0));
  // A marker in an empty entry, such as that of userfaultfd.
  EXPECT_TRUE(IsAbsentPage(kPageSwappedBit));
}

}  // namespace
}  // namespace diskbound
