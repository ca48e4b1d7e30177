#include "unit/node/operations/publish_support.h"

namespace diskbound {
namespace {

class WhiteoutTest : public PublicationTest {
 protected:
  int RenameWithWhiteout(const std::string& source, const std::string& target, RenameMode mode) {
    return RunForErrno(
        first_.Rename(root_, MakeName(source), MakeName(target), mode, /*leaves_whiteout=*/true));
  }
};

TEST_P(WhiteoutTest, RenameLeavesAWhiteoutAlsoUnderATemporaryName) {
  // From the second round on, the node predicts the rename and gives the entry a deferred intent.
  for (const std::string name : {"1", "2", "3"}) {
    WriteDurably(first_, name + ".tmp", name);
    ASSERT_OK(
        Run(first_.Rename(root_, MakeName(name + ".tmp"), MakeName(name), RenameMode::kReplace)));
  }
  for (const std::string name : {"3", "4"}) {
    WriteDurably(first_, name + ".tmp", "new");
    EXPECT_EQ(RenameWithWhiteout(name + ".tmp", "1", RenameMode::kNoReplace), EEXIST);
    EXPECT_EQ(RenameWithWhiteout(name + ".tmp", "1", RenameMode::kExchange), EINVAL);
    ASSERT_EQ(RenameWithWhiteout(name + ".tmp", name, RenameMode::kReplace), 0);
    EXPECT_EQ(ReadText(second_, name), "new");
    const Attributes whiteout = Run(second_.Lookup(root_, MakeName(name + ".tmp"))).value();
    EXPECT_EQ(whiteout.mode, S_IFCHR);
    EXPECT_EQ(whiteout.device_number, 0);
  }
  ExpectCleanVolume(6);
}

INSTANTIATE_TEST_SUITE_P(Fencing, WhiteoutTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
