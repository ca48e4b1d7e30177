#include "base/process_status.h"

#include <gtest/gtest.h>

#include "base/text_file.h"
#include "support/temporary_directory.h"

namespace diskbound {
namespace {

TEST(ProcessStatusTest, SkipsCommandNameThatLooksLikeFields) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(ReadProcessStatus(directory.GetPath()));
  ASSERT_TRUE(WriteTextFile(directory.GetPath() / "stat",
                            "7 (a) Z 1 (b) T 1 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 3 0 4242 0 0\n"));
  const ProcessStatus status = ReadProcessStatus(directory.GetPath()).value();
  EXPECT_EQ(status.state, 'T');
  EXPECT_EQ(status.thread_count, 3);
  EXPECT_EQ(status.start_time, 4242);
}

TEST(ProcessStatusTest, ReadsThisThread) {
  EXPECT_EQ(ReadProcessStatus("/proc/thread-self").value().state, 'R');
}

}  // namespace
}  // namespace diskbound
