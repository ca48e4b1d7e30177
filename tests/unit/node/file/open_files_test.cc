#include "node/file/open_files.h"

#include <gtest/gtest.h>

#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

// Bug 3303.
TEST(OpenFilesTest, LongPathWalkKeepsTheProtectionOfALaterLookup) {
  VirtualRuntime runtime(1);
  OpenFiles files(runtime);
  const InodeId id = {BlockNumber(100), 1};
  const uint64_t walk_epoch = files.GetEpoch();
  std::ignore = files.CollectOpenFiles(0);
  files.RecordLookup(id, files.GetEpoch());
  files.RecordLookup(id, walk_epoch);
  std::ignore = files.CollectOpenFiles(0);
  EXPECT_TRUE(files.IsProtected(id));
  std::ignore = files.CollectOpenFiles(0);
  EXPECT_FALSE(files.IsProtected(id));
}

}  // namespace
}  // namespace diskbound
