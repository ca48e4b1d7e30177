// File descriptors, and the system calls on them that several parts of a restore share.
#pragma once

#include <dirent.h>
#include <sys/stat.h>

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"

namespace diskbound {

// Returns the error in errno, with the message "cannot `action`: reason".
tl::unexpected<Error> MakeCallError(std::string_view action);

// Returns MakeCallError(action) if `result`, that of a system call, is negative.
Status CheckCall(int64_t result, std::string_view action);

class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int number = -1) : number_(number) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept : number_(other.Release()) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~OwnedDescriptor();

  [[nodiscard]] int Get() const { return number_; }
  int Release() { return std::exchange(number_, -1); }
  // A path that resolves to the inode itself, even if that is a symbolic link or has no name.
  [[nodiscard]] std::string GetPath() const;
  [[nodiscard]] Result<struct stat> ReadStatus() const;

 private:
  int number_;
};

// Calls openat(2). `action` is for MakeCallError.
Result<OwnedDescriptor> OpenDescriptor(int directory, const std::string& name, int flags,
                                       std::string_view action, mode_t mode = 0);

// Like OpenDescriptor, but fails with ELOOP at a symbolic link and with EXDEV at a mount point.
// `path` cannot lead out of `directory`.
Result<OwnedDescriptor> OpenWithinMount(int directory, const std::string& path, int flags);

Status WriteExactly(const OwnedDescriptor& file, uint64_t offset, std::string_view data,
                    std::string_view action);

// Returns the names in a directory, without "." and "..". Not thread-safe.
class NameReader {
 public:
  static Result<NameReader> Open(int directory, std::string action);

  // Returns nothing at the end.
  Result<std::optional<std::string>> ReadName();
  // Returns null at the end. The entry is valid until the next call.
  Result<const dirent*> ReadEntry();

 private:
  NameReader(DIR* stream, std::string action)
      : stream_(stream, &closedir), action_(std::move(action)) {}

  std::unique_ptr<DIR, int (*)(DIR*)> stream_;
  std::string action_;
};

}  // namespace diskbound
