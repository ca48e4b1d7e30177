#include "tools/backup/output_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>

#include "tools/admin/text.h"
#include "tools/backup/member.h"

namespace diskbound {
namespace {

Result<OwnedDescriptor> CreateOutputFile(const std::string& path) {
  return AddPathToError(path, OpenDescriptor(AT_FDCWD, path, O_RDWR | O_CREAT | O_EXCL, "create it",
                                             S_IRUSR | S_IWUSR));
}

}  // namespace

Result<OutputDirectory> OutputDirectory::Open(const std::string& prefix) {
  const std::filesystem::path path(prefix);
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!path.has_filename() || path == "-" || is_directory(status) || is_other(status)) {
    return MakeError(EINVAL,
                     "--output {} is a directory, device or stream; expected the start of a "
                     "file's name, such as DIRECTORY/NAME",
                     QuoteText(prefix));
  }
  const std::string parent = path.has_parent_path() ? path.parent_path() : ".";
  OutputDirectory directory;
  directory.prefix_ = prefix;
  ASSIGN_OR_RETURN(
      directory.descriptor_,
      AddPathToError(parent, OpenDescriptor(AT_FDCWD, parent, O_RDONLY | O_DIRECTORY, "open it")));
  return directory;
}

Result<std::vector<uint64_t>> OutputDirectory::ListPartNumbers(std::string_view suffix) const {
  const std::string start = std::filesystem::path(prefix_).filename().string() + '.';
  ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(descriptor_.Get(), "list the output"));
  std::vector<uint64_t> numbers;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> name, reader.ReadName());
    if (!name) {
      std::ranges::sort(numbers);
      return numbers;
    }
    uint64_t number = 0;
    std::from_chars(name->data() + std::min(start.size(), name->size()),
                    name->data() + name->size(), number);
    if (number > 0 && *name == fmt::format("{}{:06}{}", start, number, suffix)) {
      numbers.push_back(number);
    }
  }
}

Result<OwnedDescriptor> OutputDirectory::OpenExistingFile(const std::string& path,
                                                          int flags) const {
  // The open of a FIFO would wait for a writer.
  ASSIGN_OR_RETURN(
      OwnedDescriptor file,
      AddPathToError(path, OpenDescriptor(AT_FDCWD, path, flags | O_NONBLOCK, "open it")));
  ASSIGN_OR_RETURN(const struct stat status, file.ReadStatus());
  ASSIGN_OR_RETURN(const struct stat directory, descriptor_.ReadStatus());
  const bool is_planted = (directory.st_mode & S_ISVTX) != 0 && status.st_uid != geteuid() &&
                          status.st_uid != directory.st_uid && status.st_uid != 0;
  if (!S_ISREG(status.st_mode) || is_planted) {
    return MakeError(EEXIST, "{} {}; choose another --output, or remove it", QuoteText(path),
                     is_planted ? fmt::format("belongs to the user {}", status.st_uid)
                                : "is not a regular file");
  }
  return file;
}

Result<OwnedDescriptor> OutputDirectory::OpenAndLockFile(const std::string& path) const {
  Result<OwnedDescriptor> file = CreateOutputFile(path);
  if (HasErrorCode(file, EEXIST)) {
    file = OpenExistingFile(path, O_RDWR | O_NOFOLLOW);
  }
  if (!file) {
    return file;
  }
  const bool is_locked = flock(file->Get(), LOCK_EX | LOCK_NB) == 0;
  if (!is_locked && errno != EWOULDBLOCK) {
    return MakeSystemError("cannot lock", QuoteText(path));
  }
  ASSIGN_OR_RETURN(const struct stat status, file->ReadStatus());
  // The previous holder removes the file at its end.
  if (!is_locked || status.st_nlink == 0) {
    return MakeError(EBUSY, "another send writes to {}", QuoteText(prefix_));
  }
  if (status.st_nlink > 1) {
    return MakeError(EEXIST, "{} has {} hard links; remove it", QuoteText(path), status.st_nlink);
  }
  return file;
}

Result<OutputDirectory::PrivateFile> OutputDirectory::OpenPrivateFile(
    const std::string& path) const {
  PrivateFile file;
  Result<OwnedDescriptor> existing = OpenExistingFile(path, O_RDWR | O_NOFOLLOW);
  if (!HasErrorCode(existing, ENOENT)) {
    ASSIGN_OR_RETURN(const struct stat status, existing.and_then(&OwnedDescriptor::ReadStatus));
    if (status.st_uid == geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0 &&
        status.st_nlink == 1) {
      return PrivateFile{std::move(*existing)};
    }
    // A change of its owner or mode would not close the descriptors of others.
    RETURN_IF_ERROR(AddPathToError(path, CheckCall(unlink(path.c_str()), "replace it")));
    file.predecessor = std::move(*existing);
  }
  ASSIGN_OR_RETURN(file.descriptor, CreateOutputFile(path));
  return file;
}

Status OutputDirectory::Synchronize() const {
  return AddPathToError(prefix_, CheckCall(fsync(descriptor_.Get()), "sync its directory"));
}

}  // namespace diskbound
