#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using PathDescriptorTest = PosixFixture;

// The node gets the same two requests as for one stat(2), so it must not answer the GETATTR with
// what it read for the LOOKUP.
TEST_F(PathDescriptorTest, FstatShowsAChangeAfterTheOpen) {
  WriteFile(GetPath(1, "file"), "old");
  const File file(GetPath(0, "file"), O_PATH);
  WriteFile(GetPath(1, "file"), "changed");
  EXPECT_EQ(file.GetStat().st_size, 7);
}

}  // namespace
}  // namespace diskbound
