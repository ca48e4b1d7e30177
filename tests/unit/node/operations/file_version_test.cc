// Reads from an earlier version of a file.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using FileVersionTest = NodePairTest;

TEST_P(FileVersionTest, VersionIncludesEarlierWritesAndExcludesLaterOnes) {
  const FileHandle handle = OpenAndAppend(first_, "file", "old").handle;
  const ReadResult result = Run(first_.ReadShared(handle, 0, 1, {.needs_version = true})).value();
  ASSERT_TRUE(result.version);
  OpenAndAppend(second_, "file", "new", /*flags=*/0);
  EXPECT_EQ(Run(first_.ReadShared(handle, 1, 10, {.version = result.version})).value().size, 2);
  const ReadResult current = Run(first_.ReadShared(handle, 1, 10)).value();
  EXPECT_EQ(current.size, 5);
  EXPECT_NE(current.version, result.version);
}

TEST_P(FileVersionTest, VersionWhoseBlocksHaveOtherContentsIsStale) {
  const FileHandle handle = OpenAndAppend(first_, "file", "old").handle;
  FileVersion version = Run(first_.ReadShared(handle, 0, 1, {.needs_version = true}))
                            .value()
                            .version.value_or(FileVersion());
  ++version.extents.at(0).checksum;
  EXPECT_EQ(RunForErrno(first_.ReadShared(handle, 1, 2, {.version = version})), ESTALE);
}

INSTANTIATE_TEST_SUITE_P(Fencing, FileVersionTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
