#include "tools/restore/descriptors.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace diskbound {
namespace {

std::string GetDescriptorPath(int number) { return fmt::format("/proc/self/fd/{}", number); }

}  // namespace

tl::unexpected<Error> MakeCallError(std::string_view action) {
  return MakeSystemError("cannot", action);
}

Status CheckCall(int64_t result, std::string_view action) {
  return result < 0 ? MakeCallError(action) : Status();
}

OwnedDescriptor::~OwnedDescriptor() {
  if (number_ >= 0) {
    close(number_);
  }
}

std::string OwnedDescriptor::GetPath() const { return GetDescriptorPath(number_); }

Result<struct stat> OwnedDescriptor::ReadStatus() const {
  struct stat status{};
  RETURN_IF_ERROR(CheckCall(fstat(number_, &status), "read the attributes"));
  return status;
}

Result<OwnedDescriptor> OpenDescriptor(int directory, const std::string& name, int flags,
                                       std::string_view action, mode_t mode) {
  const int number = openat(directory, name.c_str(), flags | O_CLOEXEC, mode);
  RETURN_IF_ERROR(CheckCall(number, action));
  return OwnedDescriptor(number);
}

Result<OwnedDescriptor> OpenWithinMount(int directory, const std::string& path, int flags) {
  open_how how = {.flags = static_cast<uint64_t>(flags | O_CLOEXEC),
                  .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  const int64_t number = syscall(SYS_openat2, directory, path.c_str(), &how, sizeof(how));
  RETURN_IF_ERROR(CheckCall(number, "open it"));
  return OwnedDescriptor(static_cast<int>(number));
}

Status WriteExactly(const OwnedDescriptor& file, uint64_t offset, std::string_view data,
                    std::string_view action) {
  while (!data.empty()) {
    const ssize_t size = pwrite(file.Get(), data.data(), data.size(), offset);
    RETURN_IF_ERROR(CheckCall(size, action));
    offset += size;
    data.remove_prefix(size);
  }
  return {};
}

Result<NameReader> NameReader::Open(int directory, std::string action) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY;
  Result<OwnedDescriptor> reopened = OpenDescriptor(directory, ".", kFlags, action);
  // The lookup of "." requires the permission to search, which a listing does not.
  if (HasErrorCode(reopened, EACCES)) {
    reopened = OpenDescriptor(AT_FDCWD, GetDescriptorPath(directory), kFlags, action);
  }
  ASSIGN_OR_RETURN(OwnedDescriptor descriptor, std::move(reopened));
  DIR* const stream = fdopendir(descriptor.Get());
  if (stream == nullptr) {
    return MakeCallError(action);
  }
  descriptor.Release();
  return NameReader(stream, std::move(action));
}

Result<std::optional<std::string>> NameReader::ReadName() {
  ASSIGN_OR_RETURN(const dirent* entry, ReadEntry());
  return entry != nullptr ? std::optional<std::string>(entry->d_name) : std::nullopt;
}

Result<const dirent*> NameReader::ReadEntry() {
  while (true) {
    errno = 0;
    const dirent* const entry = readdir(stream_.get());
    if (entry == nullptr) {
      RETURN_IF_ERROR(CheckCall(-errno, action_));
      return nullptr;
    }
    if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      return entry;
    }
  }
}

}  // namespace diskbound
