#include "frontend/linux/mount_table.h"

#include <gmock/gmock.h>

namespace diskbound {
namespace {

TEST(MountTableTest, FindsMountsWhoseParentIsHiddenByChroot) {
  EXPECT_THAT(ParseNestedMountPoints("3 2 0:7 / /z/archive ro - tmpfs tmpfs rw\n"),
              testing::ElementsAre("/z/archive"));
}

TEST(MountTableTest, FindsOnlyMountsInsideAVolume) {
  EXPECT_THAT(ParseNestedMountPoints("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
                                     "3 2 0:7 / /lab/z/a\\040b ro shared:1 - tmpfs tmpfs rw\n"
                                     "2 1 7:0 / /lab rw - fuseblk.diskbound /dev/sdb rw\n"
                                     "4 2 7:0 / /lab rw - fuseblk.diskbound /dev/sdb rw\n"
                                     "5 1 0:8 / /tmp rw - tmpfs tmpfs rw\n"),
              testing::ElementsAre("/z/a b"));
}

}  // namespace
}  // namespace diskbound
