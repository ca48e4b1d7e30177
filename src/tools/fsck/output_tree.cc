#include "tools/fsck/output_tree.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>
#include <utility>

#include "base/text_file.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

// `result` is the return value of a system call.
Status CheckCall(ssize_t result, std::string_view action) {
  return result >= 0 ? Status() : MakeSystemError("cannot", action);
}

timespec ConvertToTimespec(int64_t nanoseconds) {
  return absl::ToTimespec(absl::FromUnixNanos(nanoseconds));
}

}  // namespace

// Uses /proc, because lsetxattr has no variant with a directory descriptor. After a failure, the
// caller's system call reports ENAMETOOLONG.
OutputTree::LocalPath::LocalPath(std::string path) : path_(std::move(path)) {
  while (path_.size() >= PATH_MAX) {
    const size_t prefix_size = path_.rfind('/', PATH_MAX - 1);
    DirectoryStream ancestor(opendir(path_.substr(0, prefix_size).c_str()), &closedir);
    if (!ancestor || prefix_size < PATH_MAX - NAME_MAX - 1) {
      return;
    }
    path_.replace(0, prefix_size, fmt::format("/proc/self/fd/{}", dirfd(ancestor.get())));
    ancestor_ = std::move(ancestor);
  }
}

Result<OutputTree> OutputTree::Create(const std::string& directory) {
  for (const std::string& path : {directory, directory + "/incomplete"}) {
    const std::string action = "create the directory " + QuoteText(path);
    RETURN_IF_ERROR(CheckCall(mkdir(path.c_str(), S_IRWXU), action));
    // The copies would inherit it. This fails on a filesystem without ACLs.
    removexattr(path.c_str(), GetAclAttributeName(AclType::kDefault));
  }
  DirectoryStream stream(opendir(directory.c_str()), &closedir);
  RETURN_IF_ERROR(CheckCall(stream ? 0 : -1, "open the output directory"));
  return OutputTree(directory, std::move(stream));
}

Status OutputTree::AddDirectory(const std::string& path) const {
  return CheckCall(mkdir(GetLocalPath(path).c_str(), S_IRWXU), "create the directory");
}

Status OutputTree::AddSymbolicLink(const std::string& path, const std::string& target) const {
  return CheckCall(symlink(target.c_str(), GetLocalPath(path).c_str()), "create the symbolic link");
}

Status OutputTree::AddSpecialFile(const std::string& path, const Inode& inode) const {
  return CheckCall(mknod(GetLocalPath(path).c_str(), inode.mode & S_IFMT, inode.device_number),
                   "create the special file");
}

Status OutputTree::AddHardLink(const std::string& path, const std::string& existing_path) const {
  const std::string action = "create the hard link to " + QuoteText(existing_path);
  return CheckCall(link(GetLocalPath(existing_path).c_str(), GetLocalPath(path).c_str()), action);
}

std::string OutputTree::GetIncompletePath(InodeId id) const {
  return fmt::format("{}/incomplete/{}", directory_, id.block);
}

Status OutputTree::PublishFile(const std::string& path, InodeId id) const {
  // NFS has no RENAME_NOREPLACE. Names collide if the filesystem ignores their case.
  const LocalPath local_path = GetLocalPath(path);
  if (faccessat(AT_FDCWD, local_path.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0) {
    return MakeError(EEXIST, "another file has this name in the output directory");
  }
  return CheckCall(rename(GetIncompletePath(id).c_str(), local_path.c_str()), "rename the copy");
}

Status OutputTree::SetAttributes(const std::string& path,
                                 const OutputAttributes& attributes) const {
  const LocalPath local_path = GetLocalPath(path);
  const std::array times = {ConvertToTimespec(attributes.access_time),
                            ConvertToTimespec(attributes.modification_time)};
  RETURN_IF_ERROR(CheckCall(
      utimensat(AT_FDCWD, local_path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), "set the times"));
  RETURN_IF_ERROR(
      CheckCall(lchown(local_path.c_str(), attributes.uid, attributes.gid), "set the owner"));
  if (!S_ISLNK(attributes.mode)) {
    // The access ACL sets the other bits, so nobody gains access if the output cannot store it.
    const uint32_t mode = HasAcl(attributes.acl_entries, AclType::kAccess)
                              ? RestrictModeToOwner(attributes.mode)
                              : attributes.mode;
    RETURN_IF_ERROR(CheckCall(chmod(local_path.c_str(), mode & ALLPERMS), "set the mode"));
  }
  for (const AclType type : kAclTypes) {
    if (HasAcl(attributes.acl_entries, type)) {
      const std::string value = FormatAcl(attributes.acl_entries, type, attributes.mode);
      RETURN_IF_ERROR(CheckCall(
          lsetxattr(local_path.c_str(), GetAclAttributeName(type), value.data(), value.size(), 0),
          "set the ACL"));
    }
  }
  for (const auto& [name, value] : attributes.extended_attributes) {
    const std::string action = "set the extended attribute " + QuoteText(name);
    RETURN_IF_ERROR(CheckCall(
        lsetxattr(local_path.c_str(), name.c_str(), value.data(), value.size(), 0), action));
  }
  return {};
}

Status OutputTree::Finish() const {
  // Fails if a file remains in it.
  rmdir((directory_ + "/incomplete").c_str());
  return CheckCall(syncfs(dirfd(stream_.get())), "flush the output directory's filesystem");
}

OutputFile::OutputFile(const std::string& local_path, uint64_t size)
    : descriptor_(
          open(local_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR)),
      status_(CheckCall(descriptor_, "create the copy")) {
  if (status_) {
    status_ = CheckCall(ftruncate(descriptor_, static_cast<off_t>(size)), "set the copy's size");
  }
}

void OutputFile::Write(uint64_t offset, std::span<const uint8_t> bytes) {
  for (size_t done = 0; status_ && done < bytes.size();) {
    const ssize_t count =
        pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    status_ = CheckCall(count, "write the copy");
    done += count;
  }
}

Status OutputFile::Close() {
  if (descriptor_ >= 0) {
    const Status status = CheckCall(close(std::exchange(descriptor_, -1)), "close the copy");
    status_ = status_ ? status : status_;
  }
  return status_;
}

}  // namespace diskbound
