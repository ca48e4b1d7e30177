#include <dirent.h>
#include <sys/statvfs.h>

#include <atomic>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using NamespaceTest = PosixFixture;

std::chrono::nanoseconds GetModificationTime(const std::string& path) {
  const timespec time = GetStat(path).st_mtim;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

TEST_F(NamespaceTest, CreateAndUnlinkAreVisibleAtOnce) {
  EXPECT_EQ(File(GetPath(1, "file"), O_RDONLY).GetOpenError(), ENOENT);
  WriteFile(GetPath(0, "file"), "contents");
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "contents");
  EXPECT_EQ(GetStat(GetPath(0, "file")).st_ino, GetStat(GetPath(1, "file")).st_ino);
  EXPECT_EQ(File(GetPath(1, "file"), O_WRONLY | O_CREAT | O_EXCL).GetOpenError(), EEXIST);
  EXPECT_EQ(GetErrno(unlink(GetPath(1, "file").c_str())), 0);
  EXPECT_EQ(File(GetPath(0, "file"), O_RDONLY).GetOpenError(), ENOENT);
}

TEST_F(NamespaceTest, ExclusiveCreateHasOneWinner) {
  constexpr int kNameCount = 100;
  std::atomic<int> success_count = 0;
  RunOnBothNodes([&](size_t node_index) {
    for (int index = 0; index < kNameCount; ++index) {
      const File file(GetPath(node_index, std::to_string(index)), O_WRONLY | O_CREAT | O_EXCL);
      EXPECT_THAT(file.GetOpenError(), testing::AnyOf(0, EEXIST));
      success_count += file.GetOpenError() == 0 ? 1 : 0;
    }
  });
  EXPECT_EQ(success_count, kNameCount);
}

TEST_F(NamespaceTest, RacingCreatesOpenTheSameFile) {
  constexpr int kNameCount = 50;
  RunOnBothNodes([&](size_t node_index) {
    for (int index = 0; index < kNameCount; ++index) {
      File(GetPath(node_index, std::to_string(index)), O_WRONLY | O_CREAT)
          .Write(node_index, std::to_string(node_index));
    }
  });
  for (int index = 0; index < kNameCount; ++index) {
    EXPECT_EQ(ReadFile(GetPath(0, std::to_string(index))), "01");
  }
}

TEST_F(NamespaceTest, NamesHoldAnyBytesUpTo255) {
  std::string name;
  for (int byte = 1; byte <= 255; ++byte) {
    name += byte == '/' ? '_' : static_cast<char>(byte);
  }
  WriteFile(GetPath(0, name), "contents");
  EXPECT_THAT(ListNames(GetPath(1, "")), ElementsAre(name));
  const std::string other_name(255, 'x');
  EXPECT_EQ(Rename(GetPath(1, name), GetPath(1, other_name)), 0);
  EXPECT_EQ(ReadFile(GetPath(0, other_name)), "contents");
  EXPECT_EQ(File(GetPath(0, name + "x"), O_WRONLY | O_CREAT).GetOpenError(), ENAMETOOLONG);
}

TEST_F(NamespaceTest, RenameReplacesRefusesOrExchanges) {
  WriteFile(GetPath(0, "first"), "1");
  WriteFile(GetPath(1, "second"), "2");
  EXPECT_EQ(Rename(GetPath(0, "first"), GetPath(0, "second"), RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(Rename(GetPath(0, "first"), GetPath(0, "second"), RENAME_WHITEOUT | RENAME_EXCHANGE),
            EINVAL);
  EXPECT_EQ(Rename(GetPath(0, "first"), GetPath(0, "second"), RENAME_EXCHANGE), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "first")) + ReadFile(GetPath(1, "second")), "21");
  EXPECT_EQ(Rename(GetPath(1, "first"), GetPath(1, "second")), 0);
  EXPECT_THAT(ListNames(GetPath(0, "")), ElementsAre("second"));
  EXPECT_EQ(ReadFile(GetPath(0, "second")), "2");
}

TEST_F(NamespaceTest, ReaderSeesOldOrNewFileDuringReplacement) {
  WriteFile(GetPath(0, "tile"), std::string(5000, 'a'));
  std::jthread reader([&](const std::stop_token& stop) {
    do {
      const std::string data = ReadFile(GetPath(1, "tile"));
      ASSERT_EQ(data, std::string(5000, data[0]));
    } while (!stop.stop_requested());
  });
  for (int index = 0; index < 100; ++index) {
    WriteFile(GetPath(0, "temporary"), std::string(5000, static_cast<char>('a' + index % 26)));
    EXPECT_EQ(Rename(GetPath(0, "temporary"), GetPath(0, "tile")), 0);
  }
}

TEST_F(NamespaceTest, DirectoryMovesWithItsContents) {
  for (const char* name : {"source", "source/moved", "target", "target/empty"}) {
    MakeDirectory(GetPath(0, name));
  }
  WriteFile(GetPath(0, "source/moved/file"), "contents");
  EXPECT_EQ(Rename(GetPath(1, "target/empty"), GetPath(1, "source/moved")), ENOTEMPTY);
  EXPECT_EQ(Rename(GetPath(1, "source/moved"), GetPath(1, "target/empty")), 0);
  EXPECT_EQ(ReadFile(GetPath(0, "target/empty/file")), "contents");
  EXPECT_THAT(ListNames(GetPath(0, "source")), IsEmpty());
}

TEST_F(NamespaceTest, RenameRefusesACycleThatTheKernelCannotSee) {
  MakeDirectory(GetPath(0, "first"));
  MakeDirectory(GetPath(0, "second"));
  const File second(GetPath(0, "second"), O_DIRECTORY);
  EXPECT_EQ(Rename(GetPath(1, "second"), GetPath(1, "first/second")), 0);
  EXPECT_EQ(GetErrno(renameat(AT_FDCWD, GetPath(0, "first").c_str(), second.Get(), "first")),
            EINVAL);
}

TEST_F(NamespaceTest, RemoveDirectoryRequiresItToBeEmpty) {
  MakeDirectory(GetPath(0, "directory"));
  WriteFile(GetPath(1, "directory/file"), "");
  const File directory(GetPath(1, "directory"), O_DIRECTORY);
  EXPECT_EQ(GetErrno(rmdir(GetPath(0, "directory").c_str())), ENOTEMPTY);
  EXPECT_EQ(GetErrno(unlink(GetPath(1, "directory/file").c_str())), 0);
  EXPECT_EQ(GetErrno(rmdir(GetPath(0, "directory").c_str())), 0);
  EXPECT_THAT(GetErrno(mkdirat(directory.Get(), "child", 0755)), testing::AnyOf(ENOENT, ESTALE));
}

TEST_F(NamespaceTest, HardLinksShareOneInode) {
  WriteFile(GetPath(0, "first"), "old");
  EXPECT_EQ(GetErrno(link(GetPath(1, "first").c_str(), GetPath(1, "second").c_str())), 0);
  EXPECT_EQ(GetStat(GetPath(0, "first")).st_nlink, 2);
  WriteFile(GetPath(0, "second"), "new");
  EXPECT_EQ(ReadFile(GetPath(1, "first")), "new");
  EXPECT_EQ(GetErrno(unlink(GetPath(0, "first").c_str())), 0);
  EXPECT_EQ(GetStat(GetPath(1, "second")).st_nlink, 1);
}

TEST_F(NamespaceTest, SymbolicLinksKeepTheirTarget) {
  WriteFile(GetPath(0, "file"), "contents");
  std::filesystem::create_symlink("file", GetPath(0, "short"));
  EXPECT_EQ(ReadFile(GetPath(1, "short")), "contents");
  const std::string long_target(4095, 't');
  std::filesystem::create_symlink(long_target, GetPath(0, "long"));
  EXPECT_EQ(std::filesystem::read_symlink(GetPath(1, "long")), long_target);
  EXPECT_EQ(GetStat(GetPath(1, "long")).st_size, long_target.size());
}

TEST_F(NamespaceTest, FifoConnectsProcessesOfOneNode) {
  EXPECT_EQ(GetErrno(mkfifo(GetPath(0, "fifo").c_str(), 0640)), 0);
  EXPECT_EQ(GetStat(GetPath(1, "fifo")).st_mode, S_IFIFO | 0640);
  const File reader(GetPath(1, "fifo"), O_RDONLY | O_NONBLOCK);
  EXPECT_EQ(write(File(GetPath(1, "fifo"), O_WRONLY).Get(), "x", 1), 1);
  char byte = 0;
  EXPECT_EQ(read(reader.Get(), &byte, 1), 1);
  EXPECT_EQ(byte, 'x');
}

TEST_F(NamespaceTest, ListingIsASnapshotUntilRewind) {
  constexpr size_t kFileCount = 500;
  MakeDirectory(GetPath(0, "directory"));
  const auto get_file_path = [&](size_t index) {
    return GetPath(0, fmt::format("directory/{:0100}", index));
  };
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(GetPath(1, "directory").c_str()),
                                                   closedir);
  for (size_t index = 0; index < kFileCount; ++index) {
    WriteFile(get_file_path(index), "");
  }
  const auto count_remaining_files = [&] {
    size_t count = 0;
    while (const dirent* entry = readdir(stream.get())) {
      count += entry->d_type == DT_REG ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(readdir(stream.get())->d_ino, GetStat(GetPath(0, "directory")).st_ino);
  EXPECT_EQ(readdir(stream.get())->d_ino, GetStat(GetPath(0, "")).st_ino);
  for (size_t index = 1; index < kFileCount; ++index) {
    EXPECT_EQ(GetErrno(unlink(get_file_path(index).c_str())), 0);
  }
  EXPECT_EQ(count_remaining_files(), kFileCount);
  rewinddir(stream.get());
  EXPECT_EQ(count_remaining_files(), 1);
}

TEST_F(NamespaceTest, UnchangedDirectoryKeepsItsOrder) {
  // Long names give the trie several levels, which a cold and a warm listing read in different
  // orders.
  for (int index = 0; index < 400; ++index) {
    WriteFile(GetPath(0, fmt::format("{:0>100}", index)), "");
  }
  const auto list_names = [&](size_t node_index) {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(GetMountPoint(node_index))) {
      names.push_back(entry.path().filename());
    }
    return names;
  };
  const std::vector<std::string> expected = list_names(1);
  EXPECT_EQ(expected.size(), 400);
  EXPECT_TRUE(list_names(1) == expected);
  EXPECT_TRUE(list_names(0) == expected);
}

TEST_F(NamespaceTest, EveryChangeAdvancesTheDirectoryTime) {
  auto previous_time = GetModificationTime(GetPath(1, ""));
  for (int index = 0; index < 20; ++index) {
    WriteFile(GetPath(0, std::to_string(index)), "");
    const auto time = GetModificationTime(GetPath(1, ""));
    EXPECT_GT(time, std::exchange(previous_time, time));
  }
}

TEST_F(NamespaceTest, ModeAndTimesAreVisibleAtOnce) {
  WriteFile(GetPath(0, "file"), "contents");
  MakeDirectory(GetPath(0, "directory"));
  for (const char* name : {"file", "directory"}) {
    EXPECT_EQ(GetErrno(chmod(GetPath(0, name).c_str(), 0710)), 0);
    const std::array<timespec, 2> times{{{-5, 123}, {5'000'000'000, 999'999'999}}};
    EXPECT_EQ(GetErrno(utimensat(AT_FDCWD, GetPath(0, name).c_str(), times.data(), 0)), 0);
    const struct stat status = GetStat(GetPath(1, name));
    EXPECT_EQ(status.st_mode & ALLPERMS, 0710);
    EXPECT_THAT(status.st_atim, testing::FieldsAre(-5, 123));
    EXPECT_THAT(status.st_mtim, testing::FieldsAre(5'000'000'000, 999'999'999));
  }
}

TEST_F(ShortLeaseFixture, SpaceStatisticsFollowAnotherNode) {
  const auto get_statistics = [&] {
    struct statvfs statistics{};
    EXPECT_EQ(GetErrno(statvfs(GetPath(1, "").c_str(), &statistics)), 0);
    return statistics;
  };
  const struct statvfs initial = get_statistics();
  EXPECT_NEAR(initial.f_blocks * initial.f_frsize, 20e12, 2e11);
  EXPECT_EQ(initial.f_namemax, 255);
  WriteFile(GetPath(0, "file"), GenerateData(1000 * initial.f_frsize, 1));
  EXPECT_TRUE(WaitUntil([&] { return get_statistics().f_bfree <= initial.f_bfree - 1000; }));
  EXPECT_EQ(GetErrno(unlink(GetPath(0, "file").c_str())), 0);
  EXPECT_TRUE(WaitUntil([&] { return get_statistics().f_bfree == initial.f_bfree; }));
}

}  // namespace
}  // namespace diskbound
