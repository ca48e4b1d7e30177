// An owned file descriptor, with the whole-buffer I/O that the disk server needs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <utility>

#include "base/result.h"

namespace diskbound::disk_server {

// Errors name the file.
class File {
 public:
  File() = default;
  explicit File(int descriptor, std::string name = {})
      : descriptor_(descriptor), name_(std::move(name)) {}
  File(File&& other) noexcept { *this = std::move(other); }
  File& operator=(File&& other) noexcept;
  ~File();

  // `flags` are those of open(2). A new file is accessible only to its owner.
  static Result<File> Open(const std::filesystem::path& path, int flags);

  [[nodiscard]] int GetDescriptor() const { return descriptor_; }
  [[nodiscard]] bool IsOpen() const { return descriptor_ >= 0; }
  [[nodiscard]] Result<uint64_t> GetSize() const;
  // Bytes past the end of the file read as zeros.
  [[nodiscard]] Status Read(uint64_t offset, std::span<uint8_t> destination) const;
  [[nodiscard]] Status Write(uint64_t offset, std::span<const uint8_t> source) const;
  [[nodiscard]] Status PunchHole(uint64_t offset, uint64_t size) const;
  [[nodiscard]] Status Sync() const;

 private:
  [[nodiscard]] tl::unexpected<Error> DescribeFailure(std::string_view operation) const;

  int descriptor_ = -1;
  std::string name_;
};

Status SyncDirectory(const std::filesystem::path& path);
// After a power loss the file has its old or its new contents, and the new ones once this returns.
Status ReplaceFile(const std::filesystem::path& path, std::span<const uint8_t> contents);

// Ends the process if `status` is an error. After a failed write or sync the page cache no longer
// tells what is on disk, so only a restart, which replays the log, can give right answers.
void ExitOnError(const Status& status);

}  // namespace diskbound::disk_server
