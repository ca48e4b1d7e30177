#include "tools/restore/pending_copy.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <random>

namespace diskbound {
namespace {

constexpr size_t kTemporaryDigitCount = 16;

bool IsTemporaryName(std::string_view name, std::string_view prefix) {
  return name.starts_with(prefix) && name.size() == prefix.size() + kTemporaryDigitCount &&
         name.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
}

bool IsAppendOnly(const OwnedDescriptor& directory) {
  int flags = 0;
  return ioctl(directory.Get(), FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_APPEND_FL) != 0;
}

// Returns `directory` or its nearest ancestor in which a name can be renamed and removed.
Result<OwnedDescriptor> OpenTemporaryDirectory(int directory) {
  Result<OwnedDescriptor> current =
      OpenDescriptor(directory, ".", O_RDONLY | O_DIRECTORY, "open its directory");
  if (HasErrorCode(current, EACCES)) {
    return OpenDescriptor(directory, ".", O_PATH, "open its directory");
  }
  while (current && IsAppendOnly(*current)) {
    ASSIGN_OR_RETURN(const struct stat status, current->ReadStatus());
    current = OpenDescriptor(current->Get(), "..", O_RDONLY | O_DIRECTORY, "open an ancestor");
    const Result<struct stat> parent = current.and_then(&OwnedDescriptor::ReadStatus);
    if (!parent || parent->st_dev != status.st_dev || parent->st_ino == status.st_ino) {
      return MakeError(EPERM,
                       "its directory is append-only, and no ancestor can hold the temporary copy; "
                       "run `chattr -a` on the directory");
    }
  }
  return current;
}

// An extended attribute makes the node store an unnamed file in its one list of such files, and the
// link removes it. Dozens of concurrent changes of that list abort each other until one times out.
Status LimitConcurrency(bool is_needed, const std::function<Status()>& change) {
  static std::array<std::mutex, 4> mutexes;
  static std::atomic<size_t> call_count;
  if (!is_needed) {
    return change();
  }
  const std::scoped_lock lock(mutexes.at(call_count++ % mutexes.size()));
  return change();
}

// Keeps a regular file and a directory with entries, since no restore has created those.
void RemoveTemporaryName(int directory, const std::string& name) {
  struct stat status{};
  if (fstatat(directory, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
      !S_ISREG(status.st_mode)) {
    unlinkat(directory, name.c_str(), S_ISDIR(status.st_mode) ? AT_REMOVEDIR : 0);
  }
}

}  // namespace

PendingCopy::~PendingCopy() {
  if (!temporary_name_.empty()) {
    RemoveTemporaryName(temporary_directory_.Get(), temporary_name_);
  }
}

Status PendingCopy::CreateUnderTemporaryName(const CopiedAttributes& attributes) {
  ASSIGN_OR_RETURN(temporary_directory_, OpenTemporaryDirectory(directory_));
  const int directory = temporary_directory_.Get();
  thread_local std::random_device random;
  const std::string name = fmt::format("{}{:08x}{:08x}", prefix_, random(), random());
  const struct stat& source = attributes.status;
  int result = 0;
  if (S_ISDIR(source.st_mode)) {
    result = mkdirat(directory, name.c_str(), S_IRWXU);
  } else if (S_ISLNK(source.st_mode)) {
    result = symlinkat(attributes.link_target.c_str(), directory, name.c_str());
  } else {
    result = mknodat(directory, name.c_str(), source.st_mode & S_IFMT, source.st_rdev);
  }
  RETURN_IF_ERROR(CheckCall(result, "create the copy"));
  temporary_name_ = name;
  ASSIGN_OR_RETURN(descriptor_,
                   OpenDescriptor(directory, name, O_PATH | O_NOFOLLOW, "open the copy"));
  return {};
}

Status PendingCopy::Create(const SourceFile& source, const RestoreOptions& options,
                           std::atomic<uint64_t>& written_bytes) {
  ASSIGN_OR_RETURN(CopiedAttributes attributes,
                   ReadCopiedAttributes(source.descriptor, source.status, options));
  return Create(std::move(attributes),
                [&](const OwnedDescriptor& copy) { return source.CopyData(copy, written_bytes); });
}

Status PendingCopy::Create(CopiedAttributes attributes,
                           const std::function<Status(const OwnedDescriptor&)>& write_data) {
  const mode_t type = attributes.status.st_mode & S_IFMT;
  if (type == S_IFDIR) {
    attributes = MakeIncompleteAttributes(std::move(attributes));
  }
  if (type == S_IFREG) {
    // The owner needs the write permission to set extended attributes.
    ASSIGN_OR_RETURN(descriptor_,
                     OpenDescriptor(directory_, ".", O_TMPFILE | O_WRONLY, "create the copy",
                                    (attributes.status.st_mode & ACCESSPERMS) | S_IWUSR));
  } else {
    RETURN_IF_ERROR(CreateUnderTemporaryName(attributes));
  }
  ASSIGN_OR_RETURN(const struct stat current, descriptor_.ReadStatus());
  // Whoever may write to the directory can rename another inode to the temporary name.
  bool is_in_use = current.st_nlink > 1;
  if (type == S_IFDIR) {
    ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(descriptor_.Get(), "list the copy"));
    ASSIGN_OR_RETURN(const std::optional<std::string> first_name, reader.ReadName());
    is_in_use = first_name.has_value();
  }
  if ((current.st_mode & S_IFMT) != type || current.st_uid != geteuid() || is_in_use) {
    return MakeError(EAGAIN, "another process has replaced the temporary copy");
  }
  RETURN_IF_ERROR(RemoveInheritedAcls(descriptor_, type));
  if (type == S_IFREG) {
    RETURN_IF_ERROR(write_data(descriptor_));
  }
  is_stored_unnamed_ = type == S_IFREG && !attributes.extended_attributes.empty();
  RETURN_IF_ERROR(LimitConcurrency(
      is_stored_unnamed_, [&] { return ApplyAttributes(descriptor_, current, attributes); }));
  return ApplyTimes(descriptor_, attributes.status);
}

Status PendingCopy::Publish(const std::string& name) {
  if (temporary_name_.empty()) {
    return LimitConcurrency(is_stored_unnamed_,
                            [&] { return AddLink(descriptor_, directory_, name); });
  }
  RETURN_IF_ERROR(CheckCall(renameat2(temporary_directory_.Get(), temporary_name_.c_str(),
                                      directory_, name.c_str(), RENAME_NOREPLACE),
                            "rename the copy"));
  temporary_name_.clear();
  return {};
}

bool PendingCopy::WasRemoved() const {
  struct stat status{};
  return !temporary_name_.empty() &&
         fstatat(temporary_directory_.Get(), temporary_name_.c_str(), &status,
                 AT_SYMLINK_NOFOLLOW) < 0 &&
         errno == ENOENT;
}

Status AddLink(const OwnedDescriptor& file, int directory, const std::string& name) {
  const std::string path = file.GetPath();
  return CheckCall(linkat(AT_FDCWD, path.c_str(), directory, name.c_str(), AT_SYMLINK_FOLLOW),
                   "link the copy");
}

Status RemoveAbandonedCopies(int directory, std::string_view prefix) {
  ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(directory, "list the target"));
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> name, reader.ReadName());
    if (!name) {
      return {};
    }
    if (IsTemporaryName(*name, prefix)) {
      RemoveTemporaryName(directory, *name);
    }
  }
}

}  // namespace diskbound
