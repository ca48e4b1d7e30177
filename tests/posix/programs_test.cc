// Runs each script of programs/ with the two mount points and a local directory as its arguments.
#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class ScriptTest : public PosixFixture {
 protected:
  void RunScript(const std::string& name);
};

void ScriptTest::RunScript(const std::string& name) {
  const std::filesystem::path script =
      std::filesystem::path(TEST_DIRECTORY) / "posix/programs" / (name + ".sh");
  const std::string local_directory = GetDirectory() / "local";
  MakeDirectory(local_directory);
  const Result<CommandOutput> output = RunCommand(
      {"bash", "-euxo", "pipefail", script, GetMountPoint(0), GetMountPoint(1), local_directory});
  ASSERT_THAT(output, Succeeds());
  EXPECT_THAT(*output, ExitsWith(0));
}

TEST_F(ScriptTest, SqliteInWalModeAdmitsOneNodeAtATime) {
  if (!HasSharedMappings()) {
    GTEST_SKIP() << "SQLite's WAL mode requires MAP_SHARED";
  }
  RunScript("sqlite_wal");
}

TEST_F(ScriptTest, SqliteWithAMappingSeesTheCommitsOfOtherNodes) { RunScript("sqlite_mapping"); }

class ProgramsTest : public ScriptTest, public testing::WithParamInterface<std::string> {};

TEST_P(ProgramsTest, ResultEqualsThatOnALocalDisk) { RunScript(GetParam()); }

INSTANTIATE_TEST_SUITE_P(, ProgramsTest,
                         testing::Values("fio", "gdal", "git", "incremental_tar", "rsync_and_tar",
                                         "sqlite"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace diskbound
