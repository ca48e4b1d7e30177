// The file sizes and pages that the kernel uses without a request.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <future>

#include "posix/helper_process_id.h"
#include "posix/posix_fixture.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound {
namespace {

// A shared mapping of a file's first page.
class SharedMapping {
 public:
  explicit SharedMapping(const File& file, int protection = PROT_READ | PROT_WRITE)
      : address_(mmap(nullptr, 1, protection, MAP_SHARED, file.Get(), 0)) {
    CHECK(address_ != MAP_FAILED);
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { munmap(address_, 1); }

  [[nodiscard]] char* GetData() const { return static_cast<char*>(address_); }

 private:
  void* address_;
};

// Returns the size at which page faults, splice, copy_file_range and asynchronous reads stop.
uint64_t GetKernelSize(const File& file) {
  struct statx status{};
  EXPECT_EQ(
      GetErrno(statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status)), 0);
  return status.stx_size;
}

pid_t ReadNodePid(const std::filesystem::path& cluster_directory, size_t node_index) {
  pid_t process_id = 0;
  std::ifstream(cluster_directory / fmt::format("run/node-{}.pid", node_index)) >> process_id;
  CHECK(process_id > 1);
  return process_id;
}

std::jthread RepeatInBackground(std::function<void()> action) {
  return std::jthread([action = std::move(action)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      action();
    }
  });
}

using KernelSizeTest = PosixFixture;

TEST_F(KernelSizeTest, OpenIncludesAnotherNodesUnsyncedWrites) {
  const File writer(GetPath(1, "file"), O_WRONLY | O_CREAT);
  const File target(GetPath(0, "target"), O_RDWR | O_CREAT);
  writer.Write(0, "one");
  EXPECT_EQ(sendfile(target.Get(), File(GetPath(0, "file"), O_RDONLY).Get(), nullptr, 100), 3);
  writer.Write(3, "two");
  EXPECT_EQ(copy_file_range(File(GetPath(0, "file"), O_RDWR).Get(), nullptr, target.Get(), nullptr,
                            100, 0),
            6);
  EXPECT_EQ(target.ReadAll(), "oneonetwo");
}

TEST_F(KernelSizeTest, LockIncludesAnotherNodesUnsyncedWrites) {
  const File reader(GetPath(0, "file"), O_RDONLY | O_CREAT);
  const File writer(GetPath(1, "file"), O_WRONLY);
  writer.Write(0, "contents");
  EXPECT_EQ(GetErrno(flock(reader.Get(), LOCK_SH)), 0);
  EXPECT_EQ(GetKernelSize(reader), 8);
}

TEST_F(KernelSizeTest, SeekToEndIsCurrentDuringLookups) {
  const File writer(GetPath(1, "file"), O_WRONLY | O_CREAT);
  const File reader(GetPath(0, "file"), O_RDONLY);
  const std::jthread lookups =
      RepeatInBackground([&] { EXPECT_EQ(access(GetPath(0, "file").c_str(), F_OK), 0); });
  for (off_t offset = 0; offset < 50; ++offset) {
    writer.Write(offset, "x");
    ASSERT_EQ(lseek(reader.Get(), 0, SEEK_END), offset + 1);
  }
}

TEST_F(KernelSizeTest, ConcurrentStatDoesNotUndoATruncation) {
  const File writer(GetPath(1, "file"), O_WRONLY | O_CREAT);
  const File file(GetPath(0, "file"), O_RDWR);
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = RepeatInBackground([&] { std::ignore = file.GetStat(); });
  }
  for (int index = 0; index < 100; ++index) {
    writer.Write(0, "contents");
    ASSERT_EQ(GetErrno(ftruncate(file.Get(), 1)), 0);
    ASSERT_EQ(GetKernelSize(file), 1);
  }
}

// A notification would wait for the stopped helper process.
TEST_F(KernelSizeTest, PublishingAndReadingSendNoNotification) {
  const auto signal_helpers = [&](int signal_number) {
    for (const size_t node_index : {0, 1}) {
      const pid_t helper_id = FindHelperProcessId(ReadNodePid(GetDirectory(), node_index));
      ASSERT_GT(helper_id, 1);
      EXPECT_EQ(GetErrno(kill(helper_id, signal_number)), 0);
    }
  };
  signal_helpers(SIGSTOP);
  auto publication = std::async(std::launch::async, [&] {
    File file(GetPath(0, "temporary"), O_RDWR | O_CREAT);
    file.Write(0, "tile");
    EXPECT_EQ(file.GetStat().st_size, 4);
    EXPECT_EQ(GetErrno(fsync(file.Get())), 0);
    EXPECT_EQ(Rename(GetPath(0, "temporary"), GetPath(0, "tile")), 0);
    EXPECT_EQ(file.Close(), 0);
    for (const size_t node_index : {0, 1}) {
      EXPECT_EQ(ReadFile(GetPath(node_index, "tile")), "tile");
    }
  });
  EXPECT_EQ(publication.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  signal_helpers(SIGCONT);

  const File reader(GetPath(1, "tile"), O_RDONLY);
  signal_helpers(SIGSTOP);
  auto extension = std::async(std::launch::async, [&] { WriteFile(GetPath(0, "tile"), "longer"); });
  EXPECT_EQ(extension.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  signal_helpers(SIGCONT);
  extension.wait();
  EXPECT_EQ(GetKernelSize(reader), 6);
}

using FailedWriterTest = ShortLeaseFixture;

TEST_F(FailedWriterTest, OpenAndLockSucceedAfterTheTakeover) {
  WriteFile(GetPath(1, "file"), "synced");
  const File locker(GetPath(0, "file"), O_RDONLY);
  const File writer(GetPath(1, "file"), O_WRONLY);
  writer.Write(0, "s");
  ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(1)), Succeeds());
  {
    const std::jthread thread([&] { EXPECT_EQ(GetErrno(flock(locker.Get(), LOCK_EX)), 0); });
    EXPECT_EQ(ReadFile(GetPath(0, "file")), "synced");
  }
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(1)), Succeeds());
}

class MappedPagesTest : public PosixFixture {
 protected:
  void SetUp() override {
    if (!HasSharedMappings()) {
      GTEST_SKIP() << "the kernel refuses MAP_SHARED with direct I/O";
    }
    ASSERT_NO_FATAL_FAILURE(PosixFixture::SetUp());
    WriteFile(GetPath(0, "file"), "old");
  }

  // Calls `stop_node` while node 0 pushes sizes, truncates and writes dirty pages back.
  void StopNodeUnderLoad(const std::function<void()>& stop_node) {
    const File file(GetPath(0, "file"), O_RDWR);
    const File directory(GetMountPoint(0), O_PATH);
    const File peer(GetPath(1, "file"), O_WRONLY | O_APPEND);
    const File zeros("/dev/zero", O_RDONLY);
    const SharedMapping mapping(file);
    const std::array<std::function<int64_t()>, 6> calls = {
        [&] { return write(peer.Get(), "x", 1); }, [&] { return lseek(file.Get(), 0, SEEK_END); },
        [&] { return ftruncate(file.Get(), 1); },
        // Unlike a store, this fails with EFAULT instead of SIGBUS.
        [&] { return read(zeros.Get(), mapping.GetData(), 1); },
        [&] { return flock(file.Get(), LOCK_EX) < 0 ? -1 : flock(file.Get(), LOCK_UN); },
        [&] {
          return renameat2(directory.Get(), "file", directory.Get(), "other", RENAME_EXCHANGE);
        }};
    WriteFile(GetPath(0, "other"), "");
    std::array<std::atomic<int>, calls.size()> success_counts{};
    std::array<std::jthread, calls.size()> threads;
    for (size_t index = 0; index < calls.size(); ++index) {
      threads[index] =
          RepeatInBackground([&, index] { success_counts[index] += calls[index]() >= 0 ? 1 : 0; });
    }
    EXPECT_TRUE(WaitUntil([&] {
      return std::ranges::all_of(success_counts, [](int count) { return count >= 10; });
    }));
    stop_node();
  }
};

TEST_F(MappedPagesTest, EveryOpenDropsThePages) {
  const File reader(GetPath(0, "file"), O_RDONLY);
  const SharedMapping mapping(reader, PROT_READ);
  const auto is_resident = [&] {
    unsigned char flags = 0;
    return mincore(mapping.GetData(), 1, &flags) == 0 && (flags & 1) != 0;
  };
  for (const int flags : {O_RDONLY, O_WRONLY, O_RDWR}) {
    // A late push of the file's first size drops the pages too.
    ASSERT_TRUE(WaitUntil([&] { return mapping.GetData()[0] == 'o' && is_resident(); }));
    const File other(GetPath(0, "file"), flags);
    EXPECT_FALSE(is_resident()) << flags;
  }
}

TEST_F(MappedPagesTest, RenameAndLinkPublishStores) {
  const File file(GetPath(0, "file"), O_RDWR);
  const SharedMapping mapping(file);
  mapping.GetData()[0] = 'O';
  EXPECT_EQ(Rename(GetPath(0, "file"), GetPath(0, "renamed")), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "renamed")), "Old");
  mapping.GetData()[1] = 'L';
  EXPECT_EQ(GetErrno(link(GetPath(0, "renamed").c_str(), GetPath(0, "linked").c_str())), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "linked")), "OLd");
  WriteFile(GetPath(0, "other"), "");
  mapping.GetData()[2] = 'D';
  EXPECT_EQ(Rename(GetPath(0, "other"), GetPath(0, "linked"), RENAME_EXCHANGE), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "other")), "OLD");
}

TEST_F(MappedPagesTest, RenameWaitsForAPausedWriterOutsideTheDirectoryLockAndKeepsStores) {
  // The lookup of a path's last component holds the directory lock.
  MakeDirectory(GetPath(0, "directory"));
  const File file(GetPath(0, "file"), O_RDWR);
  const SharedMapping mapping(file);
  mapping.GetData()[0] = 'O';
  const File peer(GetPath(1, "file"), O_WRONLY);
  peer.Write(2, "d");
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(1)), Succeeds());
  std::jthread rename(
      [&] { EXPECT_EQ(Rename(GetPath(0, "directory/../file"), GetPath(0, "renamed")), 0); });
  std::this_thread::sleep_for(std::chrono::seconds(2));
  // If this waited for the takeover, the peer's write would be lost.
  MakeDirectory(GetPath(0, "other"));
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(1)), Succeeds());
  EXPECT_EQ(GetErrno(fsync(peer.Get())), 0);
  rename.join();
  EXPECT_EQ(ReadFile(GetPath(1, "renamed")), "Old");
}

TEST_F(MappedPagesTest, LocksThatWaitForAPausedWriterDoNotDelayOtherFiles) {
  constexpr size_t kThreadCount = 40;
  const File other(GetPath(0, "other"), O_RDONLY | O_CREAT);
  WriteFile(GetPath(1, "other"), "longer");
  const File file(GetPath(0, "file"), O_RDWR);
  const SharedMapping mapping(file);
  mapping.GetData()[0] = 'O';
  const File peer(GetPath(1, "file"), O_WRONLY);
  peer.Write(2, "d");
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(1)), Succeeds());
  std::array<std::jthread, kThreadCount> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] { EXPECT_EQ(GetErrno(flock(file.Get(), LOCK_SH)), 0); });
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  EXPECT_EQ(other.GetStat().st_size, 6);
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(1)), Succeeds());
  // Fails with EIO if the fstat has waited for the takeover of node 1.
  EXPECT_EQ(GetErrno(fsync(peer.Get())), 0);
}

TEST_F(MappedPagesTest, StoreUnderLockReachesRangeThatAnotherNodeAppended) {
  const File file(GetPath(0, "file"), O_RDWR);
  const SharedMapping mapping(file);
  mapping.GetData()[0] = 'O';
  File(GetPath(1, "file"), O_WRONLY).Write(3, "new");
  EXPECT_EQ(GetErrno(flock(file.Get(), LOCK_EX)), 0);
  mapping.GetData()[3] = 'N';
  EXPECT_EQ(GetErrno(msync(mapping.GetData(), 6, MS_SYNC)), 0);
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "OldNew");
}

TEST_F(MappedPagesTest, StatOfFileWithDirtyLastPageKeepsAnotherNodesAppend) {
  const File file(GetPath(0, "file"), O_RDWR);
  const SharedMapping mapping(file);
  mapping.GetData()[0] = 'O';
  File(GetPath(1, "file"), O_WRONLY).Write(3, "new");
  EXPECT_EQ(file.GetStat().st_size, 6);
  EXPECT_STREQ(mapping.GetData(), "Oldnew");
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "Oldnew");
}

TEST_F(MappedPagesTest, MappingsSharePagesAfterLookupsOfTwoHardLinks) {
  const File directory(GetMountPoint(0), O_PATH);
  const auto add_link = [&] {
    return GetErrno(linkat(directory.Get(), "file", directory.Get(), "alias", 0));
  };
  ASSERT_EQ(add_link(), 0);
  const SharedMapping first(File(GetPath(0, "file"), O_RDWR));
  ASSERT_EQ(add_link(), EEXIST);
  const SharedMapping second(File(GetPath(0, "file"), O_RDWR));
  first.GetData()[0] = 'O';
  EXPECT_STREQ(second.GetData(), "Old");
}

TEST_F(MappedPagesTest, NodeExitsAfterSigkillDuringNotifications) {
  StopNodeUnderLoad([&] {
    ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(0)), Succeeds());
    ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
  });
}

TEST_F(MappedPagesTest, NodeUnmountsAfterSigtermDuringNotifications) {
  const File file(GetPath(0, "file"), O_RDONLY);
  StopNodeUnderLoad([&] {
    ASSERT_EQ(GetErrno(kill(ReadNodePid(GetDirectory(), 0), SIGTERM)), 0);
    EXPECT_TRUE(WaitUntil([&] { return GetErrno(fsync(file.Get())) == ENOTCONN; }));
  });
  EXPECT_TRUE(WaitUntil([&] { return !IsMounted(GetMountPoint(0)); }));
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
}

}  // namespace
}  // namespace diskbound
