#include "testing/load_generator/mount.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstdio>

#include "testing/load_generator/report.h"

namespace diskbound::bench {
namespace {

constexpr int kMaxRetryCount = 5;
constexpr int kRootFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
constexpr uint64_t kPageSize = 4096;
constexpr int kMaxSpacePollCount = 100;

bool IsSampled(uint64_t key, uint64_t offset, double percent) {
  constexpr uint64_t kResolution = 1'000'000;
  return MixBits(MixBits(key) + offset) % kResolution < percent / 100 * kResolution;
}

Status DiscardValue(const Result<int64_t>& result) {
  return result.map([](int64_t) {});
}

}  // namespace

Result<std::unique_ptr<Mount>> Mount::Open(const std::filesystem::path& mount_point,
                                           const std::string& directory) {
  const int root = open(mount_point.c_str(), kRootFlags);
  if (root < 0) {
    return MakeSystemError("open", mount_point.native());
  }
  return std::unique_ptr<Mount>(
      new Mount(mount_point, directory.empty() ? "" : directory + "/", root));
}

Mount::~Mount() { close(root_); }

// Page-aligned, since FUSE splits a request that spans more than 256 pages.
std::span<uint8_t> Mount::GetThreadBuffer(size_t size) {
  thread_local std::vector<uint8_t> storage;
  storage.resize(std::max(storage.size(), size + kPageSize));
  const size_t padding = -reinterpret_cast<uintptr_t>(storage.data()) % kPageSize;
  return std::span(storage).subspan(padding, size);
}

std::string Mount::AddPrefix(std::string_view path) const {
  return std::string(prefix_).append(path);
}

template <typename Function>
Result<int64_t> Mount::Call(std::string_view action, std::string_view path, Function function) {
  for (int attempt = 0;; ++attempt) {
    if (const int64_t result = function(); result >= 0) {
      return result;
    }
    if (errno != ETIMEDOUT || attempt == kMaxRetryCount) {
      return HandleFailure(action, path);
    }
    ++retry_count_;
  }
}

tl::unexpected<Error> Mount::HandleFailure(std::string_view action, std::string_view path) {
  const int code = errno;
  if (code == ENOTCONN) {
    // Only a mount point that shows the benchmark's directory has been mounted again.
    const int root = open(mount_point_.c_str(), kRootFlags);
    if (root >= 0) {
      struct stat attributes{};
      if (fstatat(root, prefix_.c_str(), &attributes, 0) == 0) {
        dup3(root, root_, O_CLOEXEC);
      }
      close(root);
    }
  }
  const std::filesystem::path full_path = GetPath() / path;
  errno = code;
  return MakeSystemError(action, full_path.native());
}

Status Mount::WriteFile(std::string_view path, FileContent content,
                        const TransferOptions& options) {
  ASSIGN_OR_RETURN(const int file, Call("create", path, [&] {
                     return openat(
                         root_, AddPrefix(path).c_str(),
                         O_WRONLY | O_CREAT | O_CLOEXEC | (options.truncates ? O_TRUNC : O_EXCL),
                         0644);
                   }));
  Status status = WriteContent(file, path, content, options);
  if (close(file) != 0 && status) {
    return HandleFailure("close", path);
  }
  return status;
}

Status Mount::WriteAndLinkFile(std::string_view path, FileContent content,
                               const TransferOptions& options) {
  const std::string target = AddPrefix(path);
  const std::string directory = target.substr(0, target.rfind('/'));
  ASSIGN_OR_RETURN(const int file, Call("create an unnamed file for", path, [&] {
                     return openat(root_, directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC,
                                   0644);
                   }));
  const absl::Cleanup close_file = [file] { close(file); };
  RETURN_IF_ERROR(WriteContent(file, path, content, options));
  const std::string source = fmt::format("/proc/self/fd/{}", file);
  return DiscardValue(Call("link", path, [&] {
    // Before Linux 6.10, AT_EMPTY_PATH fails with ENOENT for an unprivileged user.
    const int result = linkat(file, "", root_, target.c_str(), AT_EMPTY_PATH);
    return result == 0 || errno != ENOENT
               ? result
               : linkat(AT_FDCWD, source.c_str(), root_, target.c_str(), AT_SYMLINK_FOLLOW);
  }));
}

Status Mount::WriteContent(int file, std::string_view path, FileContent content,
                           const TransferOptions& options) {
  for (uint64_t offset = 0; offset < content.size;) {
    const std::span data = GetThreadBuffer(std::min(options.request_size, content.size - offset));
    GenerateContent(content.key, offset, data, content.is_sparse);
    ASSIGN_OR_RETURN(const size_t size,
                     Call("write", path, [&] { return write(file, data.data(), data.size()); }));
    if (size == 0) {
      return MakeError(EPROTO, "write {} returned 0", (GetPath() / path).native());
    }
    offset += size;
  }
  if (options.is_synchronized) {
    RETURN_IF_ERROR(Call("fsync", path, [&] { return fsync(file); }));
  }
  return {};
}

Result<size_t> Mount::ReadRange(int file, std::string_view path, uint64_t offset,
                                std::span<uint8_t> buffer, size_t minimum_size) {
  size_t total_size = 0;
  do {
    ASSIGN_OR_RETURN(const size_t size, Call("read", path, [&] {
                       return pread(file, buffer.data() + total_size, buffer.size() - total_size,
                                    offset + total_size);
                     }));
    if (size == 0) {
      break;
    }
    total_size += size;
  } while (total_size < minimum_size);
  return total_size;
}

Result<uint64_t> Mount::VerifyFile(std::string_view path, FileContent content,
                                   const TransferOptions& options) {
  ASSIGN_OR_RETURN(const int file, Call("open", path, [&] {
                     return openat(root_, AddPrefix(path).c_str(), O_RDONLY | O_CLOEXEC);
                   }));
  const absl::Cleanup close_file = [file] { close(file); };
  uint64_t verified_size = 0;
  // Reading one byte past the expected end detects a file that is too long.
  for (uint64_t offset = 0; offset <= content.size; offset += options.request_size) {
    const size_t expected_size = std::min(options.request_size, content.size - offset);
    const bool is_last = expected_size < options.request_size;
    const bool reaches_end = offset + expected_size == content.size;
    if (!reaches_end && !IsSampled(content.key, offset, options.sample_percent)) {
      continue;
    }
    const std::span buffer = GetThreadBuffer(expected_size + (is_last ? 1 : 0));
    ASSIGN_OR_RETURN(const size_t size, ReadRange(file, path, offset, buffer, expected_size));
    if (size != expected_size) {
      return MakeError(kWrongContent, "{} is {} than its expected size of {} bytes",
                       (GetPath() / path).native(), size < expected_size ? "shorter" : "longer",
                       content.size);
    }
    if (const auto mismatch =
            FindMismatch(content.key, offset, buffer.first(size), content.is_sparse)) {
      return MakeError(kWrongContent, "{} has a wrong byte at offset {} of {}",
                       (GetPath() / path).native(), *mismatch, content.size);
    }
    verified_size += size;
  }
  return verified_size;
}

Status Mount::Rename(std::string_view source_path, std::string_view target_path) {
  return DiscardValue(Call("rename to", target_path, [&] {
    return renameat(root_, AddPrefix(source_path).c_str(), root_, AddPrefix(target_path).c_str());
  }));
}

Status Mount::Unlink(std::string_view path) {
  return DiscardValue(
      Call("unlink", path, [&] { return unlinkat(root_, AddPrefix(path).c_str(), 0); }));
}

Result<uint64_t> Mount::GetFileSize(std::string_view path) {
  struct stat attributes{};
  RETURN_IF_ERROR(Call("stat", path, [&] {
    return fstatat(root_, AddPrefix(path).c_str(), &attributes, AT_SYMLINK_NOFOLLOW);
  }));
  return attributes.st_size;
}

Status Mount::CreateDirectory(std::string_view path) {
  return DiscardValue(
      Call("mkdir", path, [&] { return mkdirat(root_, AddPrefix(path).c_str(), 0755); }));
}

Status Mount::RemoveDirectory(std::string_view path) {
  return DiscardValue(
      Call("rmdir", path, [&] { return unlinkat(root_, AddPrefix(path).c_str(), AT_REMOVEDIR); }));
}

Result<std::vector<DirectoryEntry>> Mount::ListDirectory(std::string_view path) {
  ASSIGN_OR_RETURN(const int directory, Call("open", path, [&] {
                     return openat(root_, AddPrefix(path).c_str(),
                                   O_RDONLY | O_DIRECTORY | O_CLOEXEC);
                   }));
  const absl::Cleanup close_directory = [directory] { close(directory); };
  // The buffer size of glibc's readdir().
  const std::span buffer = GetThreadBuffer(32 << 10);
  std::vector<DirectoryEntry> entries;
  while (true) {
    ASSIGN_OR_RETURN(const size_t size, Call("list", path, [&] {
                       return getdents64(directory, buffer.data(), buffer.size());
                     }));
    if (size == 0) {
      return entries;
    }
    for (size_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      if (const std::string_view name = entry->d_name; name != "." && name != "..") {
        entries.push_back({std::string(name), entry->d_type == DT_DIR});
      }
      offset += entry->d_reclen;
    }
  }
}

Result<SpaceUsage> Mount::GetSpaceUsage() {
  struct statvfs space{};
  RETURN_IF_ERROR(Call("statfs", "", [&] { return fstatvfs(root_, &space); }));
  return SpaceUsage{.used_bytes = (space.f_blocks - space.f_bfree) * space.f_frsize,
                    .available_bytes = space.f_bavail * space.f_frsize};
}

Result<SpaceUsage> Mount::WaitForStableSpaceUsage(Duration settle_time) {
  ASSIGN_OR_RETURN(SpaceUsage previous, GetSpaceUsage());
  for (int attempt = 0; attempt < kMaxSpacePollCount; ++attempt) {
    SleepUntil(GetTime() + settle_time);
    ASSIGN_OR_RETURN(const SpaceUsage usage, GetSpaceUsage());
    if (std::exchange(previous, usage).available_bytes == usage.available_bytes) {
      return usage;
    }
  }
  return MakeError(EBUSY, "the free space of {} keeps changing; is something else writing to it?",
                   mount_point_.native());
}

}  // namespace diskbound::bench
