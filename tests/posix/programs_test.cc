// Runs each script of programs/ with the two mount points and a local directory as its arguments.
#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class ProgramsTest : public PosixFixture, public testing::WithParamInterface<std::string> {};

TEST_P(ProgramsTest, ResultEqualsThatOnALocalDisk) {
  const std::filesystem::path script =
      std::filesystem::path(TEST_DIRECTORY) / "posix/programs" / (GetParam() + ".sh");
  const std::string local_directory = GetDirectory() / "local";
  MakeDirectory(local_directory);
  const Result<CommandOutput> output = RunCommand(
      {"bash", "-euxo", "pipefail", script, GetMountPoint(0), GetMountPoint(1), local_directory});
  ASSERT_THAT(output, Succeeds());
  EXPECT_THAT(*output, ExitsWith(0));
}

INSTANTIATE_TEST_SUITE_P(, ProgramsTest,
                         testing::Values("fio", "gdal", "git", "rsync_and_tar", "sqlite"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace diskbound
