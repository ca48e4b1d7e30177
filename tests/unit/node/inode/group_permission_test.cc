#include <gtest/gtest.h>
#include <unistd.h>

#include "node/inode/permissions.h"

namespace diskbound {
namespace {

TEST(GroupPermissionTest, UnknownGroupsGetOnlyWhatGroupAndOthersBothHave) {
  const Credentials caller = {1, 1, [](uint32_t /*gid*/) { return std::nullopt; }};
  EXPECT_TRUE(CheckPermission(caller, {.mode = 0644}, R_OK));
  EXPECT_FALSE(CheckPermission(caller, {.mode = 0640}, R_OK));
  EXPECT_FALSE(CheckPermission(caller, {.mode = 0604}, R_OK));
  EXPECT_TRUE(CheckPermission({1, 1}, {.mode = 0604}, R_OK));
}

}  // namespace
}  // namespace diskbound
