#include "testing/disk_server/file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace diskbound::disk_server {

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(name_, other.name_);
  return *this;
}

File::~File() {
  if (IsOpen()) {
    close(descriptor_);
  }
}

Result<File> File::Open(const std::filesystem::path& path, int flags) {
  File file(-1, path);
  file.descriptor_ = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (!file.IsOpen()) {
    return file.DescribeFailure("open");
  }
  return file;
}

Result<uint64_t> File::GetSize() const {
  struct stat attributes{};
  if (fstat(descriptor_, &attributes) != 0) {
    return DescribeFailure("stat");
  }
  return attributes.st_size;
}

Status File::Read(uint64_t offset, std::span<uint8_t> destination) const {
  while (!destination.empty()) {
    const ssize_t size = pread(descriptor_, destination.data(), destination.size(), offset);
    if (size < 0) {
      return DescribeFailure("read");
    }
    if (size == 0) {
      std::ranges::fill(destination, 0);
      break;
    }
    destination = destination.subspan(size);
    offset += size;
  }
  return {};
}

Status File::Write(uint64_t offset, std::span<const uint8_t> source) const {
  while (!source.empty()) {
    const ssize_t size = pwrite(descriptor_, source.data(), source.size(), offset);
    if (size < 0) {
      return DescribeFailure("write");
    }
    source = source.subspan(size);
    offset += size;
  }
  return {};
}

Status File::PunchHole(uint64_t offset, uint64_t size) const {
  return fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) == 0
             ? Status()
             : DescribeFailure("punch a hole in");
}

Status File::Sync() const {
  return fdatasync(descriptor_) == 0 ? Status() : DescribeFailure("sync");
}

tl::unexpected<Error> File::DescribeFailure(std::string_view operation) const {
  const int code = errno;
  return MakeError(code, "cannot {} {}: {}", operation, name_,
                   std::generic_category().message(code));
}

Status SyncDirectory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::Open(path, O_RDONLY | O_DIRECTORY));
  return directory.Sync();
}

Status ReplaceFile(const std::filesystem::path& path, std::span<const uint8_t> contents) {
  const std::string temporary_path = path.string() + ".tmp";
  ASSIGN_OR_RETURN(const File file, File::Open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.Write(0, contents));
  RETURN_IF_ERROR(file.Sync());
  std::error_code error;
  std::filesystem::rename(temporary_path, path, error);
  if (error) {
    return MakeError(error.value(), "cannot replace {}: {}", path.string(), error.message());
  }
  return SyncDirectory(path.parent_path());
}

void ExitOnError(const Status& status) {
  if (!status) {
    spdlog::critical("{}; stopping", status.error().ToString());
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace diskbound::disk_server
