#include <sys/file.h>
#include <sys/mman.h>

#include <csignal>
#include <deque>
#include <future>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr int kOpenFlags = O_RDWR | O_CREAT;

// These return errno or 0.
int SetLock(const File& file, int command, short type, off_t offset = 0, off_t size = 0) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = size};
  return GetErrno(fcntl(file.Get(), command, &lock));
}
int Flock(const File& file, int operation) { return GetErrno(flock(file.Get(), operation)); }

// Returns the type, offset and size of the lock that prevents an exclusive lock of the whole file.
std::tuple<int, off_t, off_t> GetConflict(const File& file) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  EXPECT_EQ(GetErrno(fcntl(file.Get(), F_OFD_GETLK, &lock)), 0);
  return {lock.l_type, lock.l_start, lock.l_len};
}

using MappedFileLockTest = PosixFixture;

TEST_F(MappedFileLockTest, ExclusiveLockExcludesOtherNodesUntilTheLastUnlock) {
  WriteFile(GetPath(0, "file"), "contents");
  const File holder(GetPath(0, "file"), O_RDWR);
  const File neighbor(GetPath(0, "file"), O_RDWR);
  const File peer(GetPath(1, "file"), O_RDWR);
  EXPECT_EQ(SetLock(peer, F_OFD_SETLK, F_RDLCK, 9, 1), 0);
  EXPECT_EQ(holder.ReadAll(), "contents");
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_WRLCK, 0, 1), 0) << "read(2) does not map the file";

  void* mapping = mmap(nullptr, 8, PROT_READ, MAP_PRIVATE, holder.Get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_STREQ(static_cast<char*>(mapping), "contents");
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_RDLCK, 0, 1), 0);
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_WRLCK, 1, 1), EAGAIN);
  EXPECT_EQ(SetLock(peer, F_OFD_SETLK, F_UNLCK), 0);
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_WRLCK, 1, 1), 0);
  EXPECT_EQ(SetLock(neighbor, F_OFD_SETLK, F_WRLCK, 2, 1), 0);
  EXPECT_EQ(SetLock(neighbor, F_OFD_SETLK, F_UNLCK), 0);
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_UNLCK, 1, 1), 0);
  EXPECT_EQ(SetLock(peer, F_OFD_SETLK, F_RDLCK, 9, 1), EAGAIN);
  EXPECT_EQ(Flock(peer, LOCK_EX | LOCK_NB), 0);

  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_UNLCK), 0);
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_RDLCK, 0, 1), 0);
  EXPECT_EQ(SetLock(peer, F_OFD_SETLK, F_RDLCK, 9, 1), 0);
  munmap(mapping, 8);
}

TEST_F(MappedFileLockTest, LockMakesAMappingCurrent) {
  WriteFile(GetPath(0, "file"), "first");
  const File reader(GetPath(0, "file"), O_RDWR);
  const File writer(GetPath(1, "file"), O_RDWR);
  auto* mapping = static_cast<char*>(mmap(nullptr, 5, PROT_READ, MAP_PRIVATE, reader.Get(), 0));
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_STREQ(mapping, "first");
  writer.Write(0, "fcntl");
  EXPECT_EQ(SetLock(reader, F_SETLK, F_RDLCK), 0);
  EXPECT_STREQ(mapping, "fcntl");
  writer.Write(0, "flock");
  EXPECT_EQ(Flock(reader, LOCK_SH), 0);
  EXPECT_STREQ(mapping, "flock");
  munmap(mapping, 5);
}

TEST_F(MappedFileLockTest, LockKeepsTheStoresToAMapping) {
  if (!HasSharedMappings()) {
    GTEST_SKIP() << "the kernel refuses MAP_SHARED with direct I/O";
  }
  WriteFile(GetPath(0, "file"), "first");
  const File file(GetPath(0, "file"), O_RDWR);
  auto* mapping =
      static_cast<char*>(mmap(nullptr, 5, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0));
  ASSERT_NE(mapping, MAP_FAILED);
  mapping[0] = 'F';
  EXPECT_EQ(Flock(file, LOCK_EX), 0);
  EXPECT_STREQ(mapping, "First");
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "First");
  munmap(mapping, 5);
}

// The parameter is the node of the contender. The holder is on node 0.
class LockContentionTest : public PosixFixture, public testing::WithParamInterface<size_t> {
 protected:
  [[nodiscard]] File OpenAsHolder(int flags = kOpenFlags) const {
    return {GetPath(0, "file"), flags};
  }
  [[nodiscard]] File OpenAsContender() const { return {GetPath(GetParam(), "file"), kOpenFlags}; }
};

TEST_P(LockContentionTest, FlockIsSharedOrExclusive) {
  File holder = OpenAsHolder();
  const File contender = OpenAsContender();
  EXPECT_EQ(Flock(holder, LOCK_EX), 0);
  EXPECT_EQ(Flock(contender, LOCK_SH | LOCK_NB), EWOULDBLOCK);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_WRLCK), 0) << "the two kinds are independent";
  EXPECT_EQ(Flock(holder, LOCK_SH), 0);
  EXPECT_EQ(Flock(contender, LOCK_SH | LOCK_NB), 0);
  EXPECT_EQ(Flock(contender, LOCK_EX | LOCK_NB), EWOULDBLOCK);
  EXPECT_EQ(holder.Close(), 0);
  EXPECT_EQ(Flock(contender, LOCK_EX), 0);
}

TEST_P(LockContentionTest, NonBlockingLockSucceedsOnceTheHolderHasClosedTheFile) {
  const File contender = OpenAsContender();
  for (int round = 0; round < 200; ++round) {
    File holder = OpenAsHolder();
    ASSERT_EQ(Flock(holder, LOCK_EX | LOCK_NB), 0);
    ASSERT_EQ(SetLock(holder, F_OFD_SETLK, F_WRLCK), 0);
    ASSERT_EQ(holder.Close(), 0);
    ASSERT_EQ(round % 2 == 0 ? Flock(contender, LOCK_EX | LOCK_NB)
                             : SetLock(contender, F_OFD_SETLK, F_WRLCK),
              0)
        << "round " << round;
    ASSERT_EQ(Flock(contender, LOCK_UN), 0);
    ASSERT_EQ(SetLock(contender, F_OFD_SETLK, F_UNLCK), 0);
  }
}

TEST_P(LockContentionTest, RangesConflictOnlyWhereTheyOverlap) {
  const File holder = OpenAsHolder();
  const File contender = OpenAsContender();
  EXPECT_EQ(SetLock(holder, F_SETLK, F_WRLCK, 100, 100), 0);
  EXPECT_EQ(GetConflict(contender), std::tuple(F_WRLCK, 100, 100));
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_RDLCK, 199, 1), EAGAIN);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_WRLCK, 200), 0);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_UNLCK, 140, 20), 0);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_WRLCK, 140, 20), 0);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_RDLCK, 100, 10), 0);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_RDLCK, 100, 11), EAGAIN);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLK, F_RDLCK, 100, 10), 0);
}

TEST_P(LockContentionTest, ClosingAnyDescriptorEndsProcessLocksOnly) {
  File holder = OpenAsHolder();
  const File contender = OpenAsContender();
  EXPECT_EQ(SetLock(holder, F_SETLK, F_WRLCK, 0, 10), 0);
  EXPECT_EQ(SetLock(holder, F_OFD_SETLK, F_RDLCK, 10), 0);
  EXPECT_EQ(OpenAsHolder(O_RDONLY).Close(), 0);
  EXPECT_EQ(GetConflict(contender), std::tuple(F_RDLCK, 10, 0));
  EXPECT_EQ(holder.Close(), 0);
  EXPECT_EQ(SetLock(contender, F_OFD_SETLKW, F_WRLCK), 0);
}

TEST_P(LockContentionTest, BlockingLockWaitsForTheHolder) {
  const File holder = OpenAsHolder();
  const File contender = OpenAsContender();
  EXPECT_EQ(SetLock(holder, F_SETLK, F_RDLCK), 0);
  auto result = std::async([&] { return SetLock(contender, F_OFD_SETLKW, F_WRLCK); });
  EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(result.get(), 0);
}

TEST_P(LockContentionTest, SignalInterruptsTheWait) {
  const File holder = OpenAsHolder();
  const File contender = OpenAsContender();
  EXPECT_EQ(Flock(holder, LOCK_EX), 0);
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  ASSERT_EQ(sigaction(SIGUSR1, &action, nullptr), 0);
  std::packaged_task wait_for_lock([&] { return Flock(contender, LOCK_EX); });
  std::future<int> result = wait_for_lock.get_future();
  std::jthread thread(std::move(wait_for_lock));
  while (result.wait_for(100ms) == std::future_status::timeout) {
    pthread_kill(thread.native_handle(), SIGUSR1);
  }
  EXPECT_EQ(result.get(), EINTR);
  EXPECT_EQ(Flock(holder, LOCK_UN), 0);
  EXPECT_EQ(Flock(holder, LOCK_EX | LOCK_NB), 0);
}

TEST_P(LockContentionTest, TwoFlockUpgradesDoNotDeadlock) {
  const std::array files{OpenAsHolder(), OpenAsContender()};
  RunOnBothNodes([&](size_t index) { EXPECT_EQ(Flock(files[index], LOCK_SH), 0); });
  RunOnBothNodes([&](size_t index) {
    EXPECT_EQ(Flock(files[index], LOCK_EX), 0);
    EXPECT_EQ(Flock(files[index], LOCK_UN), 0);
  });
}

TEST_P(LockContentionTest, CounterUnderALockLosesNoUpdate) {
  constexpr int kIncrementCount = 50;
  WriteFile(GetPath(0, "file"), "0");
  RunOnBothNodes([&](size_t index) {
    for (int count = 0; count < kIncrementCount; ++count) {
      const File file = index == 0 ? OpenAsHolder() : OpenAsContender();
      ASSERT_EQ(SetLock(file, F_OFD_SETLKW, F_WRLCK), 0);
      file.Write(0, std::to_string(std::stoi(file.ReadAll()) + 1));
    }
  });
  EXPECT_EQ(ReadFile(GetPath(1, "file")), std::to_string(2 * kIncrementCount));
}

INSTANTIATE_TEST_SUITE_P(, LockContentionTest, testing::Values(0, 1), [](const auto& parameter) {
  return parameter.param == 0 ? "SameNode" : "OtherNode";
});

using LockLifetimeTest = ShortLeaseFixture;

TEST_F(LockLifetimeTest, WaitOutlastsTheRequestTimeout) {
  const File holder(GetPath(0, "file"), kOpenFlags);
  const File contender(GetPath(1, "file"), kOpenFlags);
  EXPECT_EQ(Flock(holder, LOCK_EX), 0);
  auto result = std::async([&] { return Flock(contender, LOCK_EX); });
  EXPECT_EQ(result.wait_for(2 * kLeasePeriod + 500ms), std::future_status::timeout);
  EXPECT_EQ(Flock(holder, LOCK_UN), 0);
  EXPECT_EQ(result.get(), 0);
}

TEST_F(LockLifetimeTest, RestartReleasesTheNodesLocks) {
  const File holder(GetPath(0, "file"), kOpenFlags);
  EXPECT_EQ(Flock(holder, LOCK_EX), 0);
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_EQ(Flock(File(GetPath(1, "file"), kOpenFlags), LOCK_EX | LOCK_NB), 0);
}

TEST_F(LockLifetimeTest, EvictedHoldersDescriptorsFail) {
  WriteFile(GetPath(0, "file"), "old");
  WriteFile(GetPath(0, "unlocked"), "contents");
  const File holder(GetPath(0, "file"), kOpenFlags);
  const File unlocked(GetPath(0, "unlocked"), O_RDONLY);
  const File contender(GetPath(1, "file"), kOpenFlags);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_WRLCK), 0);
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_EQ(SetLock(contender, F_SETLKW, F_WRLCK), 0);
  contender.Write(0, "new");
  EXPECT_EQ(GetErrno(fsync(contender.Get())), 0);
  // The read is queued before the node can notice its eviction.
  char byte = 0;
  auto read_result = std::async([&] { return GetErrno(pread(holder.Get(), &byte, 1, 0)); });
  EXPECT_EQ(read_result.wait_for(100ms), std::future_status::timeout);
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(0)), Succeeds());

  EXPECT_EQ(read_result.get(), ENOLCK);
  EXPECT_EQ(GetErrno(pwrite(holder.Get(), "bad", 3, 0)), EIO);
  EXPECT_EQ(GetErrno(ftruncate(holder.Get(), 0)), EIO);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_WRLCK), EIO);
  EXPECT_EQ(unlocked.ReadAll(), "contents");
  const File reopened(GetPath(0, "file"), kOpenFlags);
  // An fcntl lock belongs to the process, which may rely on it through any descriptor.
  EXPECT_EQ(GetErrno(pread(reopened.Get(), &byte, 1, 0)), ENOLCK);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(reopened.ReadAll(), "new");
  EXPECT_EQ(SetLock(reopened, F_SETLK, F_RDLCK), EAGAIN);
}

TEST_F(LockLifetimeTest, FullLockListRefusesMoreRangesAndStillUnlocks) {
  const File holder(GetPath(0, "file"), kOpenFlags);
  constexpr int kCapacity = 186;
  for (int index = 0; index < kCapacity; ++index) {
    ASSERT_EQ(SetLock(holder, F_SETLK, F_WRLCK, 4 * index, 3), 0);
  }
  EXPECT_EQ(SetLock(holder, F_SETLK, F_WRLCK, 4 * kCapacity, 1), ENOLCK);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_UNLCK, 1, 1), ENOLCK);
  EXPECT_EQ(SetLock(holder, F_SETLK, F_UNLCK), 0);
  EXPECT_EQ(SetLock(File(GetPath(1, "file"), kOpenFlags), F_SETLK, F_WRLCK), 0);
}

class FullVolumeLockTest : public BothFencingModesFixture {
 protected:
  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    ClusterOptions options = BothFencingModesFixture::GetClusterOptions();
    options.disk_server_arguments = ReplaceOption(options.disk_server_arguments, "--size", "64M");
    return options;
  }
};

TEST_P(FullVolumeLockTest, NodeThatMountsAFullVolumeLocksManyFiles) {
  constexpr int kFileCount = 50;
  for (int index = 0; index < kFileCount; ++index) {
    WriteFile(GetPath(0, std::to_string(index)), "contents");
  }
  File filler(GetPath(0, "filler"), kOpenFlags);
  const std::string data(128 << 10, 'x');
  while (write(filler.Get(), data.data(), data.size()) > 0 || errno == ETIMEDOUT) {
  }
  ASSERT_EQ(filler.Close(), 0);
  int directory_count = 0;
  const auto fill_volume = [&] {
    int error = 0;
    while (error == 0 || error == ETIMEDOUT) {
      error = GetErrno(mkdir(GetPath(0, fmt::format("d{}", directory_count++)).c_str(), 0755));
    }
    EXPECT_EQ(error, ENOSPC);
  };
  fill_volume();
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(1)), Succeeds());
  fill_volume();

  std::deque<File> files;
  for (int index = 0; index < kFileCount; ++index) {
    for (const size_t node_index : {1, 0}) {
      const File& file = files.emplace_back(GetPath(node_index, std::to_string(index)), O_RDWR);
      ASSERT_EQ(Flock(file, LOCK_SH), 0);
      ASSERT_EQ(SetLock(file, F_SETLKW, F_RDLCK), 0);
    }
    EXPECT_EQ(SetLock(files.back(), F_SETLK, F_WRLCK), EAGAIN);
  }
  EXPECT_EQ(GetErrno(truncate(GetPath(1, "filler").c_str(), (10 << 20) + 1)), 0);
}

INSTANTIATE_TEST_SUITE_P(Reservations, FullVolumeLockTest, testing::Bool());

}  // namespace
}  // namespace diskbound
