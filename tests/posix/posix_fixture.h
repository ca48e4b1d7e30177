// Two real mounts of one volume, and short forms of the system calls that the tests make on them.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <random>
#include <set>
#include <thread>

#include "support/cluster_fixture.h"

namespace diskbound {

// Returns whether `condition` became true within a minute.
inline bool WaitUntil(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

class PosixFixture : public ClusterFixture {
 protected:
  // With the default size and slots, an empty volume takes 170 MB in each of the parallel tests.
  static constexpr size_t kSlotCount = 16;

  void SetUp() override {
    umask(0);
    Process::StartSpawnThread();
    StartCluster(GetClusterOptions());
  }
  [[nodiscard]] virtual ClusterOptions GetClusterOptions() const {
    return {.disk_server_arguments = {"--memory", "--size=20T"}, .slot_count = kSlotCount};
  }

  [[nodiscard]] std::string GetPath(size_t node_index, const std::string& name) const {
    return GetMountPoint(node_index) / name;
  }
};

// For tests that wait for a takeover or a timeout.
class ShortLeaseFixture : public PosixFixture {
 protected:
  static constexpr std::chrono::seconds kLeasePeriod{2};

  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    return {.disk_server_arguments = {"--memory", "--size=20T"},
            .mount_arguments = {"-o", "io_timeout=4s"},
            .lease_period = kLeasePeriod,
            .slot_count = kSlotCount};
  }
};

// The parameter says whether the disk server has reservations.
class BothFencingModesFixture : public ShortLeaseFixture, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    ClusterOptions options = ShortLeaseFixture::GetClusterOptions();
    if (GetParam()) {
      options.disk_server_arguments.emplace_back("--reservations");
    }
    return options;
  }
};

// Returns errno if `result`, from a system call, is negative, and 0 otherwise.
inline int GetErrno(int64_t result) { return result < 0 ? errno : 0; }

// The namespace separates the symbols of this class from those of the node's File.
inline namespace posix_test {
class File {
 public:
  File(const std::string& path, int flags, mode_t mode = 0644)
      : descriptor_(open(path.c_str(), flags | O_CLOEXEC, mode)),
        open_error_(GetErrno(descriptor_)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { Close(); }

  [[nodiscard]] int Get() const { return descriptor_; }
  [[nodiscard]] int GetOpenError() const { return open_error_; }
  // Returns errno or 0.
  int Close() { return descriptor_ < 0 ? 0 : GetErrno(close(std::exchange(descriptor_, -1))); }

  void Write(off_t offset, const std::string& data) const {
    EXPECT_EQ(pwrite(descriptor_, data.data(), data.size(), offset), std::ssize(data))
        << "errno " << errno << ", open error " << open_error_;
  }
  [[nodiscard]] std::string Read(off_t offset, size_t size) const {
    std::string data(size, '?');
    const ssize_t read_size = pread(descriptor_, data.data(), size, offset);
    EXPECT_GE(read_size, 0) << "errno " << errno << ", open error " << open_error_;
    data.resize(std::max<ssize_t>(read_size, 0));
    return data;
  }
  [[nodiscard]] struct stat GetStat() const {
    struct stat status{};
    EXPECT_EQ(GetErrno(fstat(descriptor_, &status)), 0);
    return status;
  }
  [[nodiscard]] std::string ReadAll() const { return Read(0, GetStat().st_size + 1); }

 private:
  int descriptor_;
  int open_error_;
};
}  // namespace posix_test

inline void WriteFile(const std::string& path, const std::string& data, mode_t mode = 0644) {
  File file(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
  file.Write(0, data);
  EXPECT_EQ(file.Close(), 0);
}

inline std::string ReadFile(const std::string& path) { return File(path, O_RDONLY).ReadAll(); }

inline struct stat GetStat(const std::string& path) {
  struct stat status{};
  EXPECT_EQ(GetErrno(lstat(path.c_str(), &status)), 0) << path;
  return status;
}

inline void MakeDirectory(const std::string& path, mode_t mode = 0755) {
  EXPECT_EQ(GetErrno(mkdir(path.c_str(), mode)), 0) << path;
}

// Returns errno or 0.
inline int Rename(const std::string& source, const std::string& target, unsigned flags = 0) {
  return GetErrno(renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

inline std::multiset<std::string> ListNames(const std::string& path) {
  std::multiset<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    names.insert(entry.path().filename());
  }
  return names;
}

inline std::string GenerateData(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string data(size, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  return data;
}

// Whether the kernel allows MAP_SHARED on a FUSE file with direct I/O, and the nodes have root.
inline bool HasSharedMappings() {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, "6.6") >= 0 && geteuid() == 0;
}

// Runs `action(0)` and `action(1)` at the same time.
inline void RunOnBothNodes(const std::function<void(size_t node_index)>& action) {
  const std::jthread second_thread(action, 1);
  action(0);
}

}  // namespace diskbound
