#include <sys/mman.h>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using FileDataTest = PosixFixture;

constexpr size_t kMebibyte = 1 << 20;

TEST_F(FileDataTest, UnsyncedWritesAreVisibleAtOnce) {
  const File first(GetPath(0, "file"), O_RDWR | O_CREAT);
  const File second(GetPath(1, "file"), O_RDWR);
  first.Write(0, "aaaa");
  EXPECT_EQ(second.Read(0, 10), "aaaa");
  second.Write(2, "bbbb");
  EXPECT_EQ(first.GetStat().st_size, 6);
  first.Write(5, "cc");
  EXPECT_EQ(lseek(second.Get(), 0, SEEK_END), 7);
  EXPECT_EQ(second.ReadAll(), "aabbbcc");
}

TEST_F(FileDataTest, LargeUnalignedWriteReadsBack) {
  const std::string data = GenerateData(20 * kMebibyte + 17, 1);
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT);
  file.Write(3, data);
  EXPECT_EQ(GetErrno(fsync(file.Get())), 0);
  EXPECT_TRUE(ReadFile(GetPath(1, "file")) == std::string(3, '\0') + data);
}

TEST_F(FileDataTest, AppendsFromTwoNodesLoseNothing) {
  constexpr size_t kRecordCount = 100;
  constexpr size_t kRecordSize = 100;
  RunOnBothNodes([&](size_t node_index) {
    const File file(GetPath(node_index, "log"), O_WRONLY | O_CREAT | O_APPEND);
    for (size_t index = 0; index < kRecordCount; ++index) {
      file.Write(0, fmt::format("{}{:0{}}", node_index, index, kRecordSize - 1));
    }
  });
  const std::string log = ReadFile(GetPath(0, "log"));
  ASSERT_EQ(log.size(), 2 * kRecordCount * kRecordSize);
  std::array<int, 2> next_indexes{};
  for (size_t offset = 0; offset < log.size(); offset += kRecordSize) {
    EXPECT_EQ(std::stoi(log.substr(offset + 1, kRecordSize - 1)),
              next_indexes.at(log[offset] - '0')++);
  }
}

TEST_F(FileDataTest, TruncateDiscardsAnotherNodesUnsyncedWrites) {
  const File file(GetPath(0, "file"), O_RDWR | O_CREAT);
  file.Write(0, std::string(10000, 'a'));
  EXPECT_EQ(GetErrno(truncate(GetPath(1, "file").c_str(), 2)), 0);
  EXPECT_EQ(GetErrno(ftruncate(file.Get(), 4)), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), std::string("aa\0\0", 4));
  file.Write(0, "b");
  EXPECT_EQ(File(GetPath(1, "file"), O_WRONLY | O_TRUNC).GetOpenError(), 0);
  EXPECT_EQ(file.ReadAll(), "");
}

TEST_F(FileDataTest, SparseFileExceeds16Tebibytes) {
  constexpr off_t kOffset = off_t{20} << 40;
  File(GetPath(0, "file"), O_WRONLY | O_CREAT).Write(kOffset, "end");
  const File file(GetPath(1, "file"), O_RDWR);
  EXPECT_EQ(file.Read(kOffset - 2, 10), std::string("\0\0end", 5));
  EXPECT_EQ(file.GetStat().st_blocks, 8);
  EXPECT_EQ(GetErrno(pwrite(file.Get(), "x", 1, off_t{1} << 60)), EFBIG);
}

TEST_F(FileDataTest, PunchedHoleFreesBlocksAndIsFoundBySeek) {
  // More extents than one batch of the search for a hole.
  constexpr off_t kHoleOffset = 140 * kMebibyte;
  constexpr off_t kFileSize = kHoleOffset + 2 * kMebibyte;
  const File writer(GetPath(0, "file"), O_WRONLY | O_CREAT);
  const File reader(GetPath(1, "file"), O_RDONLY);
  writer.Write(0, std::string(kFileSize, 'a'));
  EXPECT_EQ(lseek(reader.Get(), 0, SEEK_HOLE), kFileSize);
  EXPECT_EQ(GetErrno(fallocate(writer.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               kHoleOffset - 1, kMebibyte + 2)),
            0);
  EXPECT_EQ(reader.GetStat().st_blocks, (kFileSize - kMebibyte) / 512);
  EXPECT_EQ(reader.Read(kHoleOffset - 2, 3), std::string("a\0\0", 3));
  EXPECT_EQ(lseek(reader.Get(), 0, SEEK_HOLE), kHoleOffset);
  EXPECT_EQ(lseek(reader.Get(), kHoleOffset, SEEK_DATA), kHoleOffset + kMebibyte);
  EXPECT_EQ(GetErrno(lseek(reader.Get(), kFileSize, SEEK_DATA)), ENXIO);
}

TEST_F(FileDataTest, AllocateExtendsTheFileIfTheSpaceIsFree) {
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT);
  file.Write(0, "a");
  EXPECT_EQ(GetErrno(fallocate(file.Get(), 0, 0, off_t{1} << 50)), ENOSPC);
  EXPECT_EQ(GetErrno(fallocate(file.Get(), 0, 0, 3)), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), std::string("a\0\0", 3));
}

TEST_F(ShortLeaseFixture, UnlinkedFileStaysUsableWhileOpen) {
  const std::string data = GenerateData(kMebibyte, 1);
  WriteFile(GetPath(0, "file"), data);
  const File file(GetPath(1, "file"), O_RDWR);
  EXPECT_EQ(GetErrno(unlink(GetPath(0, "file").c_str())), 0);
  // Twenty heartbeats, after which a closed file would have been reclaimed.
  std::this_thread::sleep_for(kLeasePeriod);
  file.Write(data.size(), "end");
  EXPECT_EQ(GetErrno(fsync(file.Get())), 0);
  EXPECT_EQ(file.GetStat().st_nlink, 0);
  EXPECT_TRUE(file.ReadAll() == data + "end");
}

TEST_F(FileDataTest, SynchronousWritesSurviveACrash) {
  const File file(GetPath(0, "file"), O_WRONLY | O_CREAT | O_SYNC);
  file.Write(0, "contents");
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "contents");
}

TEST_F(FileDataTest, CopyFileRangeReadsCurrentData) {
  WriteFile(GetPath(0, "source"), "old");
  const File source(GetPath(1, "source"), O_RDONLY);
  const File target(GetPath(1, "target"), O_WRONLY | O_CREAT);
  for (const char* contents : {"new", "end"}) {
    off_t offset = 0;
    EXPECT_EQ(copy_file_range(source.Get(), &offset, target.Get(), nullptr, 100, 0), 3);
    WriteFile(GetPath(0, "source"), contents);
  }
  EXPECT_EQ(ReadFile(GetPath(0, "target")), "oldnew");
}

TEST_F(FileDataTest, DirectIoNeedsNoAlignment) {
  const std::string data = GenerateData(10001, 1);
  File(GetPath(0, "file"), O_WRONLY | O_CREAT | O_DIRECT).Write(0, data);
  EXPECT_EQ(File(GetPath(1, "file"), O_RDONLY | O_DIRECT).Read(7, 5000), data.substr(7, 5000));
}

TEST_F(FileDataTest, PrivateMappingShowsTheFile) {
  WriteFile(GetPath(0, "file"), "old");
  const File file(GetPath(1, "file"), O_RDONLY);
  void* mapping = mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.Get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  static_cast<char*>(mapping)[0] = 'O';
  EXPECT_STREQ(static_cast<char*>(mapping), "Old");
  munmap(mapping, 3);
  EXPECT_EQ(ReadFile(GetPath(0, "file")), "old");
}

TEST_F(FileDataTest, SharedMappingIsVisibleAfterMsync) {
  const File file(GetPath(0, "file"), O_RDWR | O_CREAT | O_APPEND);
  file.Write(0, "old");
  void* mapping = mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  if (!HasSharedMappings()) {
    EXPECT_EQ(mapping == MAP_FAILED ? errno : 0, ENODEV);
    return;
  }
  ASSERT_NE(mapping, MAP_FAILED);
  // A lookup must not shrink the kernel's size of the file to the committed size.
  EXPECT_EQ(File(GetPath(0, "file"), O_PATH).GetOpenError(), 0);
  static_cast<char*>(mapping)[0] = 'O';
  EXPECT_EQ(GetErrno(msync(mapping, 3, MS_SYNC)), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "Old");
  munmap(mapping, 3);
}

// The kernel takes the size in the reply to SETATTR, and discards the pages beyond it.
TEST_F(FileDataTest, ChmodKeepsModifiedPagesOfAFileWithUnsyncedWrites) {
  const File file(GetPath(0, "file"), O_RDWR | O_CREAT);
  file.Write(0, "old");
  void* mapping = mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.Get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  static_cast<char*>(mapping)[0] = 'O';
  EXPECT_EQ(GetErrno(fchmod(file.Get(), 0600)), 0);
  EXPECT_EQ(file.GetStat().st_size, 3);
  EXPECT_STREQ(static_cast<char*>(mapping), "Old");
  munmap(mapping, 3);
}

TEST_F(FileDataTest, ProgramRunsFromTheVolume) {
  for (const auto& [program, exit_code] : {std::pair("/bin/true", 0), {"/bin/false", 1}}) {
    WriteFile(GetPath(0, "program"), ReadFile(program), 0755);
    const Result<CommandOutput> output = RunCommand({GetPath(1, "program")});
    ASSERT_THAT(output, Succeeds());
    EXPECT_THAT(*output, ExitsWith(exit_code));
  }
}

}  // namespace
}  // namespace diskbound
