#include <gtest/gtest.h>

#include "frontend/fuse/mount_options.h"

namespace diskbound {
namespace {

TEST(CacheOptionsTest, LaterValuesOverrideEarlierOnes) {
  MountOptions options;
  ASSERT_TRUE(ParseMountOptions("read_leases=on,data_cache=1GiB", options));
  EXPECT_EQ(options.uses_read_leases, true);
  EXPECT_EQ(options.data_cache_bytes, 1 << 30);
  ASSERT_TRUE(ParseMountOptions("read_leases=off,call_counters=off", options));
  EXPECT_EQ(options.uses_call_counters, false);
  EXPECT_EQ(options.uses_read_leases, false);
}

TEST(CacheOptionsTest, InvalidValuesAreRefused) {
  for (const char* list : {"read_leases=yes", "read_leases=", "call_counters=1", "data_cache=large",
                           "data_cache=1MiB"}) {
    MountOptions options;
    EXPECT_TRUE(HasErrorCode(ParseMountOptions(list, options), EINVAL)) << list;
  }
}

}  // namespace
}  // namespace diskbound
