#include "base/text_file.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace diskbound {
namespace {

TEST(TextFileTest, ReadsWhatWasWritten) {
  const TemporaryDirectory directory;
  for (const size_t size : {0, 1, 4096, 10'000}) {
    const std::string text(size, 'x');
    ASSERT_TRUE(WriteTextFile(directory.GetPath() / "file", text));
    EXPECT_EQ(ReadTextFile(directory.GetPath() / "file").value(), text);
  }
}

TEST(TextFileTest, ReportsOpenAndReadErrors) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(HasErrorCode(ReadTextFile(directory.GetPath() / "missing"), ENOENT));
  EXPECT_TRUE(HasErrorCode(ReadTextFile(directory.GetPath()), EISDIR));
}

}  // namespace
}  // namespace diskbound
