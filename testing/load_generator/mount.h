// The POSIX calls of the benchmarks, on one node's view of the benchmark's directory.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "client/diskbound.h"
#include "testing/load_generator/content.h"

namespace diskbound::bench {

// The error code for a file of the wrong size or with wrong bytes.
inline constexpr int kWrongContent = EBADMSG;
inline constexpr uint64_t kDefaultRequestSize = 1 << 20;

struct TransferOptions {
  // Bytes per read() or write().
  uint64_t request_size = kDefaultRequestSize;
  // Writing: whether to call fsync() before close().
  bool is_synchronized = true;
  // Writing: whether to open the file with O_TRUNC instead of O_EXCL.
  bool truncates = false;
  // Reading: the share of the requests that is issued. The last request always is.
  double sample_percent = 100;
};

struct PublishedFile {
  std::string path;
  FileContent content;
  bool replaces = false;
};

struct DirectoryEntry {
  std::string name;
  bool is_directory = false;
};

struct SpaceUsage {
  // As df(1) computes it.
  [[nodiscard]] double GetUsedPercent() const {
    return 100.0 * used_bytes / std::max<uint64_t>(1, used_bytes + available_bytes);
  }

  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
};

// Thread-safe. Calls that fail with ETIMEDOUT are repeated a few times, and counted.
//
// Paths are resolved from a descriptor of the mount point. While a killed node is being remounted,
// calls therefore fail with ENOTCONN and never reach the directory underneath the mount.
class Mount {
 public:
  // Paths given to the other functions are relative to `mount_point`/`directory`.
  static Result<std::unique_ptr<Mount>> Open(const std::filesystem::path& mount_point,
                                             const std::string& directory);
  Mount(const Mount&) = delete;
  Mount& operator=(const Mount&) = delete;
  ~Mount();

  [[nodiscard]] std::filesystem::path GetPath() const { return mount_point_ / prefix_; }
  [[nodiscard]] uint64_t GetRetryCount() const { return retry_count_; }

  Status WriteFile(std::string_view path, FileContent content, const TransferOptions& options = {});
  // Uses O_TMPFILE and linkat().
  Status WriteAndLinkFile(std::string_view path, FileContent content,
                          const TransferOptions& options);
  // Publishes one batch through the client library, and returns the outcome of each file.
  std::vector<Status> PublishFiles(std::span<const PublishedFile> files);
  // Returns the number of bytes that it compared, or kWrongContent.
  Result<uint64_t> VerifyFile(std::string_view path, FileContent content,
                              const TransferOptions& options = {});
  Status Rename(std::string_view source_path, std::string_view target_path);
  Status Unlink(std::string_view path);
  Result<uint64_t> GetFileSize(std::string_view path);
  Status CreateDirectory(std::string_view path);
  Status RemoveDirectory(std::string_view path);
  // Omits "." and "..".
  Result<std::vector<DirectoryEntry>> ListDirectory(std::string_view path);
  Result<SpaceUsage> GetSpaceUsage();
  // Returns the usage once it has not changed for `settle_time`. On a cluster filesystem, statfs
  // lags behind the other nodes' writes and deletions.
  Result<SpaceUsage> WaitForStableSpaceUsage(Duration settle_time);

  // Returns page-aligned memory that is valid until the thread's next call.
  static std::span<uint8_t> GetThreadBuffer(size_t size);

 private:
  using Publisher = std::unique_ptr<diskbound_publisher, void (*)(diskbound_publisher*)>;

  Mount(std::filesystem::path mount_point, std::string prefix, int root)
      : mount_point_(std::move(mount_point)), prefix_(std::move(prefix)), root_(root) {}

  Result<Publisher> TakePublisher();
  [[nodiscard]] std::string AddPrefix(std::string_view path) const;
  template <typename Function>
  Result<int64_t> Call(std::string_view action, std::string_view path, Function function);
  Status WriteContent(int file, std::string_view path, FileContent content,
                      const TransferOptions& options);
  Result<size_t> ReadRange(int file, std::string_view path, uint64_t offset,
                           std::span<uint8_t> buffer, size_t minimum_size);
  tl::unexpected<Error> HandleFailure(std::string_view action, std::string_view path);

  const std::filesystem::path mount_point_;
  const std::string prefix_;
  const int root_;
  std::atomic<uint64_t> retry_count_ = 0;
  std::mutex publishers_mutex_;
  std::vector<Publisher> idle_publishers_;
};

}  // namespace diskbound::bench
