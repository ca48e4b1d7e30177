// Calls whose meaning depends on arguments that FUSE does not pass on.
#include <sys/uio.h>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using SystemCallTest = PosixFixture;

// Returns errno or 0.
int WriteWithFlags(const File& file, std::string data, off_t offset, int flags) {
  const iovec part = {data.data(), data.size()};
  return GetErrno(pwritev2(file.Get(), &part, 1, offset, flags));
}

TEST_F(SystemCallTest, AppendFlagKeepsAPeersUnsyncedAppends) {
  WriteFile(GetPath(0, "file"), "0");
  const File first(GetPath(0, "file"), O_WRONLY);
  const File second(GetPath(1, "file"), O_WRONLY);
  second.Write(1, "1");
  EXPECT_EQ(WriteWithFlags(first, "2", 0, RWF_APPEND), 0);
  EXPECT_EQ(WriteWithFlags(first, "3", 0, RWF_APPEND), 0);
  const std::string large_record = GenerateData(3 << 20, 1);
  EXPECT_EQ(WriteWithFlags(second, large_record, 0, RWF_APPEND), 0);
  EXPECT_TRUE(ReadFile(GetPath(0, "file")) == "0123" + large_record);
}

TEST_F(SystemCallTest, ConcurrentWritesWithTheAppendFlagDoNotOverlap) {
  WriteFile(GetPath(0, "file"), "");
  RunOnBothNodes([&](size_t node_index) {
    const File file(GetPath(node_index, "file"), O_RDWR);
    for (int count = 0; count < 50; ++count) {
      EXPECT_EQ(WriteWithFlags(file, "x", 0, RWF_APPEND | (count % 5 == 0 ? RWF_DSYNC : 0)), 0);
    }
  });
  EXPECT_EQ(ReadFile(GetPath(0, "file")), std::string(100, 'x'));
}

TEST_F(SystemCallTest, WriteAtAStaleSizeWithoutTheAppendFlagOverwrites) {
  WriteFile(GetPath(0, "file"), "0");
  const File first(GetPath(0, "file"), O_WRONLY);
  const File second(GetPath(1, "file"), O_WRONLY);
  second.Write(1, "old");
  EXPECT_EQ(WriteWithFlags(first, "new", 1, 0), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "0new");
}

TEST_F(SystemCallTest, NoAppendFlagOverridesTheDescriptorsAppendMode) {
  // RWF_NOAPPEND, which Linux has had since 6.9.
  constexpr int kNoAppendFlag = 0x20;
  WriteFile(GetPath(0, "file"), "old");
  const File file(GetPath(0, "file"), O_WRONLY | O_APPEND);
  const int error = WriteWithFlags(file, "new", 0, kNoAppendFlag);
  EXPECT_THAT(error, testing::AnyOf(0, EOPNOTSUPP));
  EXPECT_EQ(ReadFile(GetPath(1, "file")), error == 0 ? "new" : "old");
}

TEST_F(SystemCallTest, LargeReadDoesNotSeeALaterWriteWithoutAnEarlierOne) {
  constexpr size_t kCounterCount = (4 << 20) / sizeof(uint64_t);
  constexpr size_t kFileSize = kCounterCount * sizeof(uint64_t);
  WriteFile(GetPath(0, "file"), std::string(kFileSize, '\0'));
  const File reader(GetPath(0, "file"), O_RDONLY);
  uint64_t counter = 1;
  for (const size_t writer_index : {1, 0}) {
    const File writer(GetPath(writer_index, "file"), O_WRONLY);
    const std::jthread writing_thread([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++counter) {
        for (const off_t offset : {size_t{0}, kFileSize - sizeof(counter)}) {
          EXPECT_EQ(pwrite(writer.Get(), &counter, sizeof(counter), offset), sizeof(counter));
        }
      }
    });
    for (int round = 0; round < 20; ++round) {
      std::vector<uint64_t> counters(kCounterCount);
      lseek(reader.Get(), 0, SEEK_SET);
      EXPECT_GT(round % 2 == 0 ? pread(reader.Get(), counters.data(), kFileSize, 0)
                               : read(reader.Get(), counters.data(), kFileSize),
                0);
      EXPECT_LE(counters.back(), counters.front()) << "writer on node " << writer_index;
    }
  }
}

TEST_F(SystemCallTest, AdjacentReadByAnotherCallSeesAPeersWrite) {
  constexpr size_t kReadSize = 1 << 20;
  WriteFile(GetPath(0, "file"), std::string(3 * kReadSize, '.'));
  const File reader(GetPath(0, "file"), O_RDONLY);
  const File writer(GetPath(1, "file"), O_WRONLY);
  std::string data(kReadSize, '?');
  ASSERT_EQ(read(reader.Get(), data.data(), kReadSize), kReadSize);
  writer.Write(kReadSize, "A");
  ASSERT_EQ(read(reader.Get(), data.data(), kReadSize), kReadSize);
  EXPECT_EQ(data.front(), 'A');
  writer.Write(2 * kReadSize, "B");
  EXPECT_EQ(reader.Read(2 * kReadSize, kReadSize).front(), 'B');
}

}  // namespace
}  // namespace diskbound
